# Lag is understated after a hypervisor stops the client's clock (a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the review of assumptions, a model, by reading. It was a caveat in the manual.

**How it shows.** In the simulator, a client is stopped with its clock for 2 s, while another saves a write. Its first read returns the old value with a lag of 1 ms.
The new value is there within 100 ms. A client that is also cut off understates its lag by the length of the stop until it reconnects. It was not run on a real hypervisor.

**Cause.** Lag is the time on the client's clock since a watermark.

**Why it is not fixed.** The first read after the stop sees the same memory and the same clocks as a read without a stop. So it gives the same answer, unless it waits for the network, and a local read must always be served.

| option | why not |
|---|---|
| Count a forward step of the wall clock | That clock stops too. A step comes later, from NTP or a guest agent, normally after the missed batches. Every other step would report a false lag |
| Add a source's extrapolation error to the lag | The batches that waited in the socket arrive oldest first, and the oldest shows no error. Watermarks are already capped by it |
| The VM generation ID | It changes at a restore, and not at a stop |
| A comparison with the clock of a node | It needs a message. The first read precedes every message, and the first messages already end the wrong answer |
| Read the host's clock through `ptp_kvm` | It needs a device and a system call in each read, and covers one hypervisor |

**Test.** `TestLagCountsTheTimeForWhichAHypervisorStoppedTheClock`, expected to fail. It also requires that the first messages end the wrong answer.
