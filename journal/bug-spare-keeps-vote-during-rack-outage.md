# A spare keeps its votes until a dead rack returns (open)

**Found by** the tester of dropped copies, a model, on real processes.

**How it shows.** Six nodes in three racks have indexes at 44%, and one rack is down. A node stops for 4 to 8 s. The other node of its rack takes its votes, and stays at 88% after it has returned.
After 15% more keys, 200 of 200 creates failed. `544aa63` started no spare so soon, and paused writes instead.

**Cause.** The returning node may not vote beside a voter of its rack, and only a range with three voters can swap one.

**Not fixed.** Adding the returning node first would give that rack a quorum for a moment. It needs a swap for two voters, as a `leave` during such an outage does. None was tried.

**Test.** `TestReturningNodeTakesItsVotesBackDuringRackOutage`, expected to fail.
