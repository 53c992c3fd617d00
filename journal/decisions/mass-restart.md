# The opens of a mass restart

Each open listed its outbox at all three voters of every range, beside its fence at every node. The fence now answers that listing.
