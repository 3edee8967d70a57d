"""The former location of `burstmesh.durable_files`, until its last importer has moved."""

from burstmesh.durable_files import replace_file

__all__ = ["replace_file"]
