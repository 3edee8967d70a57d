"""The fields of a run's identity that describe its custom model."""

import functools
import inspect
import sys
from collections.abc import Mapping
from contextlib import suppress

from blake3 import blake3

from burstmesh.config.fingerprint import describe_differences
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.declared_code import DeclaredCode
from burstmesh.model.factory_import import has_declared_inputs, has_legacy_stages, import_factory
from burstmesh.model.imported_modules import hash_imported_packages


@functools.cache  # The digest must describe the imported code, even if its file changes later.
def hash_factory_source(name: str | None) -> str | None:
    """Hash the module in `name`, and the one that defines the function. None for no factory."""
    if name is None:
        return None
    targets = (import_factory(name.partition(":")[0]), import_factory(name))
    try:
        sources = [inspect.getsource(inspect.getmodule(target) or target) for target in targets]
    except (OSError, TypeError) as error:
        raise InputError(f"model.factory = {name!r}: cannot read its source: {error}") from error
    return blake3("\0".join(sources).encode()).hexdigest(16)


@functools.lru_cache(maxsize=16)
def get_factory_fields(run: RunConfig) -> dict[str, str]:
    """Return the fields of the run's identity that describe the custom model of this process."""
    if not (name := run.model.factory):
        return {}
    if has_legacy_stages(run):
        return {"factory_source": hash_factory_source(name) or ""}
    from burstmesh.model.pytorch.autograd_stage import use_default_modes
    from burstmesh.model.pytorch.custom import CustomModel
    from burstmesh.model.pytorch.custom_digest import hash_settings
    from burstmesh.model.pytorch.factory_modules import create_meta_modules

    # A first call may load modules, and some processes have made one. The engine reports errors.
    with suppress(InputError), use_default_modes():
        CustomModel(run).create_stages()
    modules = create_meta_modules(run).modules
    # The classes reveal modules that the factory imports by a computed name.
    root_names = {base.__module__ for item in modules.modules() for base in type(item).__mro__}
    root_names.add(module_name := name.partition(":")[0])
    if has_declared_inputs(run):
        code = DeclaredCode(run.model)
        for root_name in sorted(root_names):
            if file_name := getattr(sys.modules.get(root_name), "__file__", None):
                code.check_module(root_name, file_name)
        digests = code.hash_source_files()
    else:
        function_name = name.replace(":", ".").rpartition(".")[2]
        root_objects = [import_factory(module_name), import_factory(name)]
        root_objects += {type(item) for item in modules.modules()}
        package = module_name.partition(".")[0]
        digests = hash_imported_packages(root_names, package, function_name, root_objects)
    classes = [(key, type(item).__name__) for key, item in modules.named_modules()]
    parameters = [(key, list(value.shape)) for key, value in modules.named_parameters()]
    return {
        "factory_source": hash_factory_source(name) or "",
        "factory_parameters": blake3(repr(parameters).encode()).hexdigest(16),
        "factory_structure": blake3(repr(classes).encode()).hexdigest(16),
        "factory_settings": hash_settings(modules),
        **{f"factory_source.{package}": digest for package, digest in digests.items()},
    }


def hash_factory(run: RunConfig) -> str | None:
    """Return the digest by which a worker and its peer compare their custom models."""
    fields = get_factory_fields(run) if run.model.factory else {}
    if len(fields) <= 1:
        return fields.get("factory_source")
    return blake3(repr(sorted(fields.items())).encode()).hexdigest(16)


def describe_factory_change(run: RunConfig, identity_fields: Mapping[str, str]) -> str | None:
    """Describe how this process's custom model differs from that of a stored run, if it does."""
    stored = {key: value for key, value in identity_fields.items() if key.startswith("factory_")}
    if differences := describe_differences(stored, get_factory_fields(run)):
        return f"the source of model.factory differs from the one that trained: {differences}"
    return None
