# One invalid value stalled views and exports

Found by the tester of guards, a model.

**How it showed.** A credential for one prefix saved plain bytes with the compressed flag. In an agent that had read that key, the lag of unrelated keys grew without end, and `export` failed.

**Cause.** A node checked a value's length and checksum, but not its encoding.

**Fix.** The origin refuses a write or a commit with a compressed value that does not decode. It walks the block's elements and produces no output. Calling the decoder was rejected:
a few bytes can stand for 4 MiB, and a commit of 256 of them for 1 GiB of work on the node's loop. A test and a fuzzer compare the walk with the decoder.

The other stored fields were checked already, or with [the version](highest-generation.md): key and name lengths, owner, timer, link and tag.

**Cost.** 2.1 µs at the origin for a value of 3,200 bytes, on a loaded machine where decoding it took 6.3 µs.

**What stays.** A value that such a client saved before the upgrade has the same effect until its key is written or deleted.

**Tests.** `TestNodeRefusesAValueThatDoesNotDecompress` and `TestIsDecodableAgreesWithTheDecoder`.
