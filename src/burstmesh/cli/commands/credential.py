"""The `credential` command."""

import os
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("credential")
def issue_credential(
    peer_directory: PeerDirectory,
    output: Annotated[Path, typer.Option(help="The file to write or replace. Keep it secret.")],
    lifetime_hours: Annotated[
        float, typer.Option(min=0, max=24 * 366, help="Until it expires.")
    ] = 24,
) -> None:
    """Issue a credential with which `burstmesh worker` can join this peer's pool only."""
    from burstmesh.net.credential import parse_token
    from burstmesh.net.identity import issue_worker_token, load_member_credential

    member = load_member_credential(peer_directory)
    token = issue_worker_token(member, "pilot", lifetime_hours * 3600)
    try:
        if output.exists() and (previous := output.read_text(errors="replace").strip()):
            try:
                parse_token(previous)
            except InputError:
                raise InputError(f"--output {output} exists and is not a credential") from None
        # mkstemp gives mode 0600, and a running pilot never sees half a file.
        descriptor, temporary_path = tempfile.mkstemp(dir=output.parent)
        with open(descriptor, "w") as file:
            file.write(f"{token}\n")
        os.replace(temporary_path, output)
    except OSError as error:
        raise InputError(f"--output {output}: {error.strerror}") from None
    print(f"{output}: valid in the pool of {member.name} for {lifetime_hours:g} hours")
