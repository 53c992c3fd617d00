package wire

// ActionSkipVersions raises the generations and writer epochs of the cluster by a random distance, so that none equals one of the cluster
// with Command.ClusterID. It changes nothing if that was the last such cluster. It is done once the ring has them, whose EpochOffset is CommandReply.Epoch.
// Command.Name is a writer name that the sender may use. It needs format version 6.
const ActionSkipVersions Action = "skip-versions"
