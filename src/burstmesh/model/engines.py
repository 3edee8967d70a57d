"""Selection of a run's engine. PyTorch is imported only for runs that need it."""

import importlib.util

from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.architecture import build_layout
from burstmesh.model.layout import Layout
from burstmesh.model.stage import Engine


def get_layout(run: RunConfig) -> Layout:
    if run.model.family != "custom":
        return build_layout(run.model)
    check_torch_installed()
    from burstmesh.model.pytorch.custom import CustomModel

    return CustomModel(run).layout


def create_engine(run: RunConfig, measures_memory: bool = True) -> Engine:
    """A process that makes no memory plan clears `measures_memory`, which runs custom stages."""
    if run.model.engine == "native":
        from burstmesh.model.native.engine import NativeEngine

        return NativeEngine(run)
    check_torch_installed()
    from burstmesh.model.pytorch.engine import TorchEngine

    return TorchEngine(run, measures_memory)


def check_torch_installed() -> None:
    if importlib.util.find_spec("torch") is None:
        raise InputError('model.engine = "torch" needs PyTorch: install the extra burstmesh[torch]')
