"""For tests whose first step must stream its sums, and audit no task, as later steps do."""

import math

from burstmesh.pool.audits.auditor import Auditor


def add_earlier_norms(pool):
    """Give `pool` medians of a step 0. They are infinite, so only step 1 sets its limits."""
    medians = dict.fromkeys(range(len(pool.context.chunks)), math.inf)
    pool._audits.norms.add_medians(pool.context.run, 0, medians)


def disable_overdue_audits(monkeypatch):
    """For tests of background samples, whose verdict an overdue audit could otherwise replace."""
    monkeypatch.setattr(Auditor, "_choose_overdue_audits", lambda *_: None)
