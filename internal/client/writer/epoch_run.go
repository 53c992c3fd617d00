package writer

// epochRun is a sequence of consecutive epochs of one name that were issued to this client, also to opens that
// failed. No other process has written under the name within it, so claims pass between its writers.
type epochRun struct {
	firstEpoch, lastEpoch uint64
	// unansweredCount is the number of opens that may have got the epoch after lastEpoch, and have had no reply.
	unansweredCount int
}

func (r *epochRun) extendToEpoch(epoch uint64) {
	if epoch > r.lastEpoch {
		r.lastEpoch, r.unansweredCount = epoch, 0
	}
}

// findEpochRun returns the newest run of an open or retained writer of name, or an empty one.
func (d *Dispatcher) findEpochRun(name string) *epochRun {
	newest := &epochRun{}
	for _, w := range d.writers {
		if w.identity.Name == name && w.epochRun != nil && w.epochRun.firstEpoch > newest.firstEpoch {
			newest = w.epochRun
		}
	}
	for _, closed := range d.closedClaims.writers {
		if closed.identity.Name == name && closed.epochRun.firstEpoch > newest.firstEpoch {
			newest = closed.epochRun
		}
	}
	return newest
}

// countRequest precedes each attempt to get an epoch.
func (o *opening) countRequest() {
	if o.countingRun != nil || o.options.IsTool {
		return
	}
	if run := o.dispatcher.findEpochRun(o.request.Name); o.request.Guard.SeenEpoch <= run.lastEpoch {
		o.countingRun, o.countedEpoch = run, run.lastEpoch
		run.unansweredCount++
	}
}

// countRefusal follows a reply that the name is at currentEpoch. That is attributed to an unanswered open, if
// there is one: an outdated claim refuses a key until Acquire, whereas a missing one lets a sold key be created again.
func (o *opening) countRefusal(currentEpoch uint64) {
	if run := o.countingRun; run != nil && run.lastEpoch == o.countedEpoch {
		run.unansweredCount--
	}
	o.countingRun = nil
	if run := o.dispatcher.findEpochRun(o.request.Name); run.unansweredCount > 0 {
		run.extendToEpoch(currentEpoch)
	}
}

// joinEpochRun returns the run of epoch, which the controller has issued after Guard.SeenEpoch.
// That precedes the run if the controller has evicted the name, or has lost its epochs in a recovery.
func (o *opening) joinEpochRun(epoch uint64) *epochRun {
	if o.options.IsTool {
		return nil
	}
	run, previousEpoch := o.dispatcher.findEpochRun(o.request.Name), o.request.Guard.SeenEpoch
	if run.firstEpoch == 0 || previousEpoch > run.lastEpoch {
		run = &epochRun{firstEpoch: epoch}
	}
	run.extendToEpoch(epoch)
	return run
}
