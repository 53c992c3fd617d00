package main

const (
	followerFile     = "client/follower/follower.go"
	standbyTableFile = "controller/writers/standby.go"
	standbyLagFile   = "protocol/standbylag/history.go"
)

// standbyMutations each omit one rule of a standby.
var standbyMutations = []mutation{
	// Lag.
	newMutation("standby-trusts-the-next-cut", "client/follower/lag.go", "NewestSequence+2 <= sequence", "NewestSequence+1 <= sequence"),
	newMutation("standby-ignores-the-lag-of-a-replica", standbyLagFile, "h[index].AppliedTime <= watermark", "true"),
	newMutation("standby-ignores-the-delay-of-a-reply", standbyLagFile, "sentTime - age.SourceAge", "arrivalTime - age.SourceAge"),
	newMutation("standby-ignores-the-delay-of-a-report", "controller/standby.go", "report.Reading.Time - report.SourceAge", "now.Time - report.SourceAge"),
	newMutation("standby-forgets-its-lag-at-the-promotion", "client/standby_lag.go", "history.AddPromotion(p.ringTime)", "history[:0].AddPromotion(-standbylag.Unknown)"),

	// Progress.
	newMutation("standby-writes-a-tag-in-parts", "client/follower/page.go", "|| !exists ||", "|| !exists || true ||"),
	newMutation("standby-forgets-the-started-cut", followerFile, "max(f.progress.StartedSequence, page.Cut.Sequence)", "f.progress.AppliedSequence"),
	disableCondition("standby-takes-an-update-of-a-fenced-follower", standbyTableFile, "change.Epoch == 0 || change.Epoch != follower.Epoch || !follower.isOpen()"),
	newMutation("standby-takes-a-delayed-update", standbyTableFile, "update.Number > t.Standby.UpdateNumber", "true"),

	// Promotion.
	disableCondition("standby-is-promoted-within-a-cut", standbyTableFile, "!t.Standby.Progress.IsAtCut()"),
	skipStatement("standby-repeats-epochs", standbyTableFile, "t.LastWriterEpoch += standby.Decided.EpochOffset"),
	newMutation("standby-repeats-generations", "node/replica/paxos/proposer/promises.go", "max(held.Promise+1, pr.node.Ring.Standby.FirstGeneration)", "held.Promise + 1"),
	skipStatement("standby-forgets-adoptions", standbyTableFile, "standby.Adoptions = *update.Adoptions"),
}
