package main

const (
	choiceFile   = "client/router/choice.go"
	monitorFile  = "client/router/monitor.go"
	selectorFile = "client/relays/selector.go"
)

// routerMutations each break one rule by which a client chooses a voter or a relay. No choice makes an answer wrong, so
// the seeds pass. Directed tests catch each by a latency, or by a count of messages.
var routerMutations = []mutation{
	// The rule of every request.
	disableCondition("router-ignores-backoff", choiceFile, "current.retryAt > now").caughtBy("TestChooseVoter"),
	newMutation("router-keeps-a-slow-voter", choiceFile, "!isSlow && (", "(true || !isSlow) && (").caughtBy("TestChooseVoter"),
	newMutation("router-ranks-failed-voters-equally", "client/router/reads.go", "other.readBreaker.failedAt <= subject.readBreaker.failedAt", "other == subject").
		caughtBy("TestAReadGoesToTheVoterWhoseFailureIsOldest"),
	// Writes.
	newMutation("router-hedges-to-an-equally-slow-voter", "client/router/hedge.go", "if !latency.IsClearlySlower(max(", "if false && !latency.IsClearlySlower(max(").
		caughtBy("TestAWriteIsHedgedOnlyToAClearlyFasterVoter"),
	disableCondition("router-ignores-a-node-that-reports-itself", "client/router/writes.go", "r.session.HasReportedItself(next.id)").caughtBy("TestOnlyTheNodeItselfCanAskToBeAvoided"),
	// Streams.
	newMutation("router-ignores-a-silent-source", monitorFile, "if !current.hasPassed(deadline, now) ||", "if true || !current.hasPassed(deadline, now) ||").
		caughtBy("TestSlowNetworkWidensTheSilenceMargin"),
	newMutation("router-leaves-a-source-for-one-as-stale", monitorFile, ":= isBetter && ", ":= (true || isBetter) && ").caughtBy("TestViewsKeepTheirSourcesWhenAllLinksAreLong"),
	disableCondition("router-ignores-cursors", "client/router/streams.go", "r.streams.LacksCursor(target, next.id)").caughtBy("TestRangeThatLosesItsSourceMovesToAVoterWhoseLogItHasACursorIn"),
	// Racks.
	skipStatement("router-writes-to-any-rack", "client/router/writes.go", "slices.SortStableFunc(order, compareLocality)").caughtBy("TestClientsLeaveTheirRackOnlyDuringAFault"),
	disableCondition("router-has-no-rack-margin", choiceFile, "other.isLocal && !subject.isLocal").caughtBy("TestALocalVoterLosesOnlyPastTheRackMargin"),
	disableCondition("router-never-returns-to-its-source", "client/router/rebalance.go", "next.voter == current.readOrder[0]").caughtBy("TestViewsSpreadEvenlyAndReturnToARestartedNode"),
	// Relays.
	disableCondition("router-leaves-its-rack-for-a-relay-that-answers-first", selectorFile, "target.isRemote && isAwaitingLocal").caughtBy("TestAClientUsesARelayOfItsRackAndReturnsToIt"),
	disableCondition("router-keeps-its-dials-of-silent-relays", "client/relays/last_link.go", "linkCount == maxLinkCount && stalled != nil").caughtBy("TestAClientLeavesASilentRackOfManyRelaysWithinOneSecond"),
	newMutation("router-times-a-relay-by-its-standby", "client/relays/link.go", "if l.isSampled {", "if true {").caughtBy("TestAStallOfOneRelayDoesNotDelayTheFailoverOfAnother"),
}
