"""The `keygen` command."""

from pathlib import Path
from typing import Annotated

import typer

from burstmesh.config.members import check_member_name
from burstmesh.net.identity import (
    CERTIFICATE_FILE_NAME,
    KEY_FILE_NAME,
    create_member_credential,
    get_certificate_digest,
    save_member_credential,
)

app = typer.Typer()


@app.command("keygen")
def generate_key(
    name: Annotated[str, typer.Argument(help="The lab's member name.")],
    directory: Annotated[Path, typer.Option("--dir", help="Write to DIR/NAME/.")] = Path(),
) -> None:
    """Make a lab's private key, and the certificate that it gives to the other labs."""
    check_member_name(name)
    credential = create_member_credential(name)
    save_member_credential(credential, directory / name)
    print(f"{directory / name / KEY_FILE_NAME}: keep it secret")
    print(f"{directory / name / CERTIFICATE_FILE_NAME}: send it to the other labs")
    print(f"certificate {get_certificate_digest(credential.certificate)}")
