# Stalls after a second failure, and after the loss of a rack (not reproduced)

**Recorded by** the full-size and thousand-machine runs. A developer, a model, tried both on real processes on one loaded machine.

**A second failure in a handoff** had left ranges without a quorum for 15 s. Eight nodes held 240 MB of values, under load. One was killed and removed, and during the copy one of the two remaining voters was killed too.
In two runs every range was writable 0.4 and 0.6 s later, with that voter still down. No write failed or was lost, and lag stayed under 0.5 s.

One voter cannot save a write, so such a range must wait until the second returns or the copy ends. At full size the copy was the longer, and the 15 s were the outage and the start of that voter. That wait is the cost of two copies for each write.

**The loss of a rack** had stalled all keys for 2 s at 250 nodes. Thirty nodes ran in five racks, and one rack's packets were dropped, once with the controller leader in it and once without.
No write failed. The highest latency was 0.16 and 0.19 s and the highest lag 0.13 and 0.14 s, against 0.15 and 0.10 s without the fault. One machine cannot repeat the 250 nodes, so this does not show that the change in [thousand-machines.md](../../decisions/thousand-machines.md) has fixed it there.
