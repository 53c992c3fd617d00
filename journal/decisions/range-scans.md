# Range scans

## The problem

Page 2,000 of an auction took 540 ms, since a scan could only start at its prefix. A scan of 1.2 million small keys was reported to take 32 s.

## Pages

`Read` already had a start key. It gained a direction, a limit on keys, and a flag that omits values. The direction restricts the request, so a node of 0.4 refuses it, and the client
sends none before the upgrade has ended. The other two only shorten a page, and may be ignored.

| option | outcome |
|---|---|
| A cursor on the node | Rejected: state for each reader, which a failover loses. The last key is a cursor that any voter accepts |
| Ask each range for the whole limit | Rejected on paper: 240 ranges would send 12,000 keys for a page of 50. Each gets its share, a quarter more and 8 |
| Start at the key plus a zero byte | Rejected: that exceeds the limit for a key of 1,024 bytes. The client drops the equal key instead |
| A B-tree in every view | Rejected: each insertion would pay for it. `Ordered()` asks for one, and only the loop uses it, so it has no lock |

`BenchmarkPage`, 50 of 100,000 keys, six node processes on a busy machine, means of 500 pages in one run:

| µs | first | last | reverse, first | reverse, last |
|---|---|---|---|---|
| All ranges | 238 | 178 | 272 | 231 |
| One `{tag}` | 212 | 233 | 334 | 508 |
| Ordered view | 5.8 | 6.4 | 7.3 | 5.7 |

## Whole scans

A page examined 256 keys of the node, of which a third belong to the range. The merge then emptied one cursor, and only that one was refilled. So a scan took
one round trip for about every 85 keys, one after another: 14,000 for 1.2 million. A cursor is now refilled when it is half empty, so all ranges are read at once, and a page examines 1,024 keys.

| `ringkv scan` of 1.2 million keys of 40 bytes, six nodes, loopback | seconds |
|---|---|
| Before | 4.9, 3.5, 3.5 |
| Larger pages alone | 4.7, 3.9, 3.5 |
| Both | 2.0, 2.9, 2.5 |
| Both, `--keys-only` | 1.2, 1.5, 1.4 |

The 32 s did not occur on this machine. By computation, those 14,000 round trips take that long at 2.3 ms each. I expected larger pages to help by themselves, and on loopback they did not.
