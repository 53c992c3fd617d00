package archive

// WorkerNamePrefix starts the writer name of each worker, which writes only keys under ReservedPrefix.
const WorkerNamePrefix = "ringkv-archive-"
