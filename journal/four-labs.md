# Two open steps on four real labs

## The questions

One machine of 32 cores holds three 355m peers with two computing workers each. There the peers' optimizers shared the cores and set the pace
(73 to 82 s a step), so that run could not answer these:

1. Does one pool of 200 workers on 15 hosts keep its cores busy across step boundaries, under the standard faults? One lab answers that.
2. What sets the pace when four such pools feed peers of eight cores, 100 ms apart, and how does it compare with commit 123f9b9? That needs four labs.
