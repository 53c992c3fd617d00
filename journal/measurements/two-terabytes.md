# Two terabytes

## The question

Written before the run. The most that had run was 15 GB on 60 nodes, and one machine's disk holds about 30 GB.
Does a cluster load 200 million keys with 2 TB of values, serve 150,000 writes a second on them, and replace a dead node while a second one fails?
A machine has a disk of 32 GiB, so 216 storage machines are about the fewest that hold three replicas by the sizing rule.

A rehearsal on 12 machines comes first. The run stops after 22 minutes, or if the fill's rate predicts over 10.
