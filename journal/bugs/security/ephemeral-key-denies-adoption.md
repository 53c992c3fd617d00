# An ephemeral key denied an adoption

**Found by** a tester of the clients, a model.

**How it showed.** A zone whose credential lacked a dead zone's presence key got `ErrDenied` from `Adopt`, until the nodes had deleted that key.

**Cause.** Both the check and the adoption listed ephemeral keys, which no adopter gets, and required permission for each.

**Fix.** A node omits ephemeral records from the list of an adopted writer. The check lists a target that is not yet fenced under its own identity, and sets `ListOwned.OmitsEphemeral` for that.

**Cost.** One byte in each `ListOwned`. A node of 0.5 still lists such keys, and a relay of 0.5 drops the flag.

**Test.** `TestAdoptionNeedsNoPermissionForAnEphemeralKey`.
