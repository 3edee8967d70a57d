"""The `init` command."""

from pathlib import Path
from typing import Annotated

import typer

from burstmesh.config.loader import load_run_config
from burstmesh.config.members import (
    MEMBERS_FILE_NAME,
    check_member_name,
    check_relay_addresses,
    get_listen_address,
    load_corpus_digest,
    load_fork_id,
    load_fork_point,
    load_founders_id,
    load_members,
    load_membership_step,
)
from burstmesh.config.peer import PeerConfig
from burstmesh.data.files import NoMatchError
from burstmesh.errors import InputError
from burstmesh.net.identity import KEY_FILE_NAME, get_certificate_name, load_certificate

app = typer.Typer()


@app.command("init")
def initialize_mesh(
    run_path: Annotated[Path, typer.Argument(metavar="RUN.toml", help="The run config.")],
    directory: Annotated[Path, typer.Option("--dir", help="Write DIR/NAME/ for each peer.")],
    peer_arguments: Annotated[
        list[str],
        typer.Option(
            "--peer",
            metavar="NAME=HOST:PORT",
            help="A member and its advertised address; NAME alone for one that only dials out.",
        ),
    ],
    relay_arguments: Annotated[
        list[str] | None,
        typer.Option(
            "--relay",
            metavar="NAME=HOST:PORT",
            help="A host that is no member, and runs `burstmesh relay` for those that dial out.",
        ),
    ] = None,
    certificate_paths: Annotated[
        list[Path] | None,
        typer.Option("--certificate", help="A lab's certificate from `keygen`; it keeps its key."),
    ] = None,
    founders_path: Annotated[
        Path | None, typer.Option("--founders", help="Join the mesh with this founders.toml.")
    ] = None,
    members_path: Annotated[
        Path | None,
        typer.Option("--members", help="With --founders: the mesh's members.toml, if it differs."),
    ] = None,
    manifest_path: Annotated[
        Path | None,
        typer.Option("--manifest", help="With --founders: a member's manifest.bin, not a scan."),
    ] = None,
    invites_founders: Annotated[
        bool, typer.Option("--invite", help="The other founders join with tokens of `invite`.")
    ] = False,
) -> None:
    """Write a directory for each member of a new mesh, or for a lab that joins one."""
    from burstmesh.cli.fault_tolerance import describe_fault_tolerance
    from burstmesh.data.manifest import Manifest
    from burstmesh.directory.creation import CorpusMismatchError, NewPeer, create_peer_directories
    from burstmesh.directory.digest_comments import read_initial_comment, read_source_digests
    from burstmesh.directory.unconfirmed_mark import has_unconfirmed_mark
    from burstmesh.net.standalone_relay import create_relay_directory

    if members_path and not founders_path:
        raise InputError("--members needs --founders")
    if manifest_path and not founders_path:
        raise InputError("--manifest needs --founders")
    if invites_founders and (founders_path or len(peer_arguments) != 1):
        raise InputError("--invite needs exactly one --peer, and no --founders")
    # Before the list is read, since `amend` may remove the mark of an edited list meanwhile.
    is_list_unconfirmed = bool(founders_path) and has_unconfirmed_mark(run_path)
    run = load_run_config(run_path, founders_path=founders_path)
    if manifest_path:
        if run.data.manifest:
            raise InputError(f"give either --manifest or data.manifest in {run_path}")
        Manifest(manifest_path)  # Its errors name this path, and not that of the copy.
    founders = load_members(founders_path) if founders_path else ()
    current_members = load_members(members_path) if members_path else founders
    addresses = [argument.partition("=") for argument in peer_arguments]
    certificates = _load_certificates(certificate_paths or [], [name for name, *_ in addresses])
    relays = _parse_relays(relay_arguments or [], [name for name, *_ in addresses])
    # The relays of a running mesh have their directories, and learn of a new member by themselves.
    relay_directories = [] if founders_path else [directory / name for name in relays]
    for path in relay_directories:
        if path.exists():
            raise InputError(f"{path} already exists; choose another name for the relay")
    peers = [
        NewPeer(
            PeerConfig(
                name=name,
                listen=get_listen_address(address) if separator else None,
                relays=tuple(relays.values()),
            ),
            address or None,
            certificates.get(name),
        )
        for name, separator, address in addresses
    ]
    new_names = {peer.config.name for peer in peers}
    others = [member for member in current_members if member.name not in new_names]
    owners = {m.address: m.name for m in others} | {p.address: p.config.name for p in peers}
    for name, address in relays.items():
        if address in owners:
            raise InputError(
                f"--relay {name} has the address of member {owners[address]}, which relays on its "
                "own port anyway; omit that option"
            )
    if others and not (relays or any(m.address for m in others) or any(p.address for p in peers)):
        raise InputError("no member has an address, so add each of the mesh's relays with --relay")
    membership_step = load_membership_step(members_path) if members_path else None
    fork_id = load_fork_id(founders_path) if founders_path else ""
    fork_point = load_fork_point(founders_path) if founders_path else None
    try:
        create_peer_directories(
            run,
            directory,
            peers,
            founders,
            current_members,
            membership_step,
            fork_id,
            fork_point,
            manifest_path,
            load_corpus_digest(founders_path) if founders_path else None,
            invites_founders,
            load_founders_id(founders_path) if founders_path else "",
            is_list_unconfirmed,
            read_initial_comment(founders_path) if founders_path else "",
            read_source_digests(run_path) if fork_point else (),
        )
    except (NoMatchError, CorpusMismatchError) as error:
        advice = (
            f"set data.files and evaluation.files in {run_path} to this lab's copy of the corpus"
        )
        if founders_path:
            remedy = f"put it at {run.data.manifest}" if run.data.manifest else "add --manifest"
            advice += (
                "; if an amendment has dropped those files, keep it in the run config, get a "
                f"member's manifest.bin, and {remedy}"
            )
        raise InputError(f"{error}; {advice}") from None
    for peer in peers:
        path = directory / peer.config.name
        if (path / KEY_FILE_NAME).exists():
            print(f"{path}: start it with `burstmesh peer {path}`")
        else:
            print(f"{path}: send these files to {path.name}, to go beside its {KEY_FILE_NAME}")
    if is_list_unconfirmed:
        print(
            f"{run_path} may lack an amendment, so this lab approves no list. If the fork's first "
            "step waits, use `burstmesh amend --pending` and `--approve` while its peer runs."
        )
    peer_directory = directory / peers[0].config.name
    for path in relay_directories:
        create_relay_directory(path, peer_directory)
        listen_address = get_listen_address(relays[path.name])
        print(f"{path}: start it with `burstmesh relay {path} --listen {listen_address}`")
    if invites_founders:
        print(f"First run `burstmesh invite {peer_directory} NAME` for each other founder.")
        return
    members = load_members(peer_directory / MEMBERS_FILE_NAME)
    print(describe_fault_tolerance(members, list(relays)))
    if len(members) == 1:
        print("This run keeps one member for life. To train with other labs, use `init --invite`.")


def _parse_relays(arguments: list[str], peer_names: list[str]) -> dict[str, str]:
    """Return the address of each relay, by its name."""
    relays: dict[str, str] = {}
    for argument in arguments:
        name, separator, address = argument.partition("=")
        if not separator:
            raise InputError(f"invalid --relay {argument!r}: expected NAME=HOST:PORT")
        check_member_name(name)
        if name in (*relays, *peer_names):
            raise InputError(f"--relay {name} has the same name as another --relay or a --peer")
        relays[name] = address
    check_relay_addresses(list(relays.values()))
    return relays


def _load_certificates(paths: list[Path], names: list[str]) -> dict[str, str]:
    certificates: dict[str, str] = {}
    for path in paths:
        certificate = load_certificate(path)
        name = get_certificate_name(certificate)
        if name not in names:
            raise InputError(f"{path} belongs to {name!r}, which no --peer names")
        if certificates.setdefault(name, certificate) != certificate:
            raise InputError(f"{path} is a second certificate for {name}")
    return certificates
