"""Contested, withdrawn and revoked amendments, with labs that restore their backups.

The driver's run.toml holds the list that the documents say must be committed. The reference run
uses it, so an amendment that commits against the rules also changes the checksums.
"""

import asyncio
import re
import shutil
import tomllib

from tests.audit import faults
from tests.audit.mesh import NAMES, Mesh

AMENDMENT = '[[amendments]]\nfrom_step = {}\nprecision = "{}"\nbatch.sequences = {}\n'
LEAD_STEPS = 24
"""The commands of a scenario must end within this many steps, or their approvals lapse."""


def list_amendments(text: str) -> list[tuple[int, str, int]]:
    tables = tomllib.loads(text).get("amendments", [])
    return [(a["from_step"], a["precision"], a["batch"]["sequences"]) for a in tables]


def read_expected_config(mesh: Mesh) -> str:
    return (mesh.directory / "run.toml").read_text()


def draw_config(mesh: Mesh, lead_steps: int = LEAD_STEPS) -> str:
    """Return the expected run.toml with three more changes of the precision and the batch."""
    text = read_expected_config(mesh)
    last_step, precision, _ = [(0, mesh.workload.precision, 0), *list_amendments(text)][-1]
    step = max(last_step, mesh.reported_step + lead_steps)
    for _ in range(3):
        step += mesh.random.randint(1, 4)
        precision = "mixed" if precision == "int8" else "int8"
        text += AMENDMENT.format(step, precision, mesh.random.choice([2, 3, 5, 7, 11, 13]))
    return text


async def approve_config(mesh: Mesh, name: str, text: str, expected=(0,)) -> str:
    """Return the digest of the approved list."""
    (mesh.directory / name / "run.toml").write_text(text)
    match = re.search(r"digest (\w+)", await mesh.run_command("amend", name, expected=expected))
    return match[1] if match else ""


async def read_committed(mesh: Mesh, name: str) -> list[tuple[int, str, int]]:
    return list_amendments(await mesh.run_command("amend", name, "--list"))


async def wait_for_commit(mesh: Mesh, text: str) -> None:
    async def is_committed() -> bool:
        lists = await asyncio.gather(*(read_committed(mesh, name) for name in NAMES))
        return all(committed == list_amendments(text) for committed in lists)

    await mesh.wait_until(f"the amendments {list_amendments(text)} to commit", is_committed)


async def expect_commit(mesh: Mesh, text: str) -> None:
    (mesh.directory / "run.toml").write_text(text)
    await wait_for_commit(mesh, text)


async def expect_no_change(mesh: Mesh, name: str, case: str) -> None:
    await mesh.wait_for_step(mesh.reported_step + 3)
    committed, expected = await read_committed(mesh, name), read_expected_config(mesh)
    mesh.record_event(
        "amendments", case=case, committed=committed, expected=list_amendments(expected)
    )


def back_up_lab(mesh: Mesh, name: str) -> None:
    """Copy the data, and the lab's own requests."""
    faults.back_up_disk(mesh, name)
    backup = mesh.directory / f"backup-approvals-{name}"
    backup.mkdir(exist_ok=True)
    for file_name in ("requests.json", "requests-copy.json", "run.toml"):
        if (path := mesh.directory / name / file_name).exists():
            shutil.copy(path, backup)


async def restore_lab(mesh: Mesh, name: str) -> None:
    await mesh.stop_process(name)
    faults.damage_disk(mesh, name, mesh.random.choice(["restore", "restore", "wipe"]))
    backup = mesh.directory / f"backup-approvals-{name}"
    shutil.copytree(backup, mesh.directory / name, dirs_exist_ok=True)
    await mesh.start_peer(name)


async def contest_amendment(mesh: Mesh, names) -> None:
    """Two labs approve each of two lists. The fifth decides, while a loser is cut off."""
    winner = loser = draw_config(mesh)
    while loser == winner:
        loser = draw_config(mesh)
    texts = dict(zip(names, [winner, winner, loser, loser], strict=False))
    digest, *_ = await asyncio.gather(*(approve_config(mesh, *item) for item in texts.items()))
    await expect_no_change(mesh, names[4], "contested")
    links = faults.list_crossing_links(names[2], set(names) - {names[2]})
    with faults.apply_link_fault(mesh.network.stalled, links):
        await mesh.run_command("amend", names[4], "--approve", digest)
        await faults.sleep_randomly(mesh, 3)
    await expect_commit(mesh, winner)


async def restore_withdrawn_approval(mesh: Mesh, names) -> None:
    """The restored approval would be the third."""
    text = draw_config(mesh, 1000)
    await asyncio.gather(*(approve_config(mesh, name, text) for name in names[:2]))
    back_up_lab(mesh, names[0])
    await mesh.run_command("amend", names[0], "--withdraw")
    await asyncio.gather(restore_lab(mesh, names[0]), approve_config(mesh, names[2], text))
    await expect_no_change(mesh, names[0], "withdrawn")
    await asyncio.gather(*(mesh.run_command("amend", name, "--withdraw") for name in names[1:3]))


async def restore_revoked_approvals(mesh: Mesh, names) -> None:
    """A list commits and is revoked. Two restored approvals and a new one must not repeat it."""
    old_text, text = read_expected_config(mesh), draw_config(mesh, 1000)
    await asyncio.gather(*(approve_config(mesh, name, text) for name in names[:2]))
    for name in names[:2]:
        back_up_lab(mesh, name)
    await approve_config(mesh, names[2], text)
    await wait_for_commit(mesh, text)
    await asyncio.gather(*(approve_config(mesh, name, old_text) for name in names[2:]))
    await wait_for_commit(mesh, old_text)
    restores = [restore_lab(mesh, name) for name in names[:2]]
    await asyncio.gather(*restores, approve_config(mesh, names[3], text))
    await expect_no_change(mesh, names[0], "revoked")
    await mesh.run_command("amend", names[3], "--withdraw")


async def race_withdrawal(mesh: Mesh, names) -> None:
    """A withdrawal overlaps the third approval. If it reports success, nothing may commit."""

    async def withdraw_approval() -> str:
        await faults.sleep_randomly(mesh, 2)
        return await mesh.run_command("amend", names[0], "--withdraw", expected=(0, 2))

    text = draw_config(mesh)
    await asyncio.gather(*(approve_config(mesh, name, text) for name in names[:2]))
    output, _ = await asyncio.gather(withdraw_approval(), approve_config(mesh, names[2], text))
    if output.startswith("Withdrew"):
        await expect_no_change(mesh, names[0], "withdrawn in time")
    # A proposal need not commit, so a fourth lab makes the outcome certain.
    await approve_config(mesh, names[3], text)
    await expect_commit(mesh, text)


SCENARIOS = [
    contest_amendment,
    restore_withdrawn_approval,
    restore_revoked_approvals,
    race_withdrawal,
]
