package node

import "time"

// A restarted node normally votes once the controller and the reachable neighbors know
// of no write that its log lacks. That is wrong if the directory is an old copy and the
// only witnesses of the lost writes are down. So a directory that is known to be a copy
// drains every neighbor first, and until then the controller sees the node as down.

const (
	witnessPollInterval = 50 * time.Millisecond
	// The wait is logged after witnessLogDelay, and then every witnessLogInterval.
	witnessLogDelay    = time.Second
	witnessLogInterval = time.Minute
)

// waitForWitnesses accepts the directory with directoryStamp and starts the controller,
// once no witness is missing. A rollback ends the wait too, since it ends every role.
func (n *Node) waitForWitnesses(directoryStamp int64, elapsed time.Duration) {
	if n.isStopped {
		return
	}
	missingIDs := n.replica.ListMissingWitnesses()
	if len(missingIDs) == 0 || n.config.IsCopyTrusted {
		n.identity.DirectoryStamp = directoryStamp
		n.putMetadata(identityMetadataName, n.identity)
		n.replica.AcceptCopy()
		n.controller.Resume()
		return
	}
	if elapsed%witnessLogInterval == witnessLogDelay {
		var addresses []string
		for _, id := range missingIDs {
			addresses = append(addresses, n.ring.FindNode(id).Address)
		}
		n.config.Logger.Warn("the data directory is a copy and may be outdated; waiting for every neighbor to confirm it. "+
			"If one is lost and the copy is current, start with --trust-copied-directory", "missing_neighbors", addresses)
	}
	n.config.Loop.After(witnessPollInterval, func() { n.waitForWitnesses(directoryStamp, elapsed+witnessPollInterval) })
}
