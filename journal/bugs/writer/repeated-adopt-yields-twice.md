# A repeated `Adopt` yielded keys twice

**Found by** the testers of the core and of the clients, both models.

**How it showed.** With one voter behind its neighbors, a second `Adopt` yielded the keys of the first again. The takeover recipe then replaced running players by their last saved state.

**Cause.** A listing is the union of its voters' lists, and the late voter still had the old owner. The acquisition then accepted the adopter's own record.

**Fix.** `Adopt` yields a key only if phase 1 found it under another writer: in this acquisition, or in an earlier one that was cancelled before its key was yielded.
That also covers a key that the dead zone had handed to the adopter just before its end, which a set of yielded keys would have missed.

**Cost.** A key that the program acquires or writes itself before `Adopt` reaches it is no longer yielded.

**Test.** `TestRepeatedAdoptionOmitsKeysThatTheWriterHas`.
