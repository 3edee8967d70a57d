# Open: after an exclusion, short-lived machines with that host name finish no step

- **Found by** an independent tester (a model).
- **Symptom.** One machine of an image is excluded. Healthy machines with its host name, which live for about one task, then deliver nothing.
- **Cause.** Each may be the excluded machine after a reboot, so it is suspect. An audit by a machine that joined after the original's had left may be that machine's own, so it restarts the assignment.
- **Not built.** [The exception for shared names](short-lived-machines-with-one-name-never-finish-a-step.md) is withheld from suspects. With it, a proven faulty machine that reboots twice would confirm its own wrong sums. Nothing that a worker reports tells the two cases apart.
- **Avoid it** with a `BURSTMESH_HOST` for each machine, or with `readmit` once the faulty machine is gone for good.
- **Test.** `test_short_lived_machines_with_one_name_finish_steps_after_an_exclusion[image]`, expected to fail.
