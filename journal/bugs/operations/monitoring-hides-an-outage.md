# Monitoring hid a hung reader, and the outage of one cluster beside another

**Found by** two testers, both models, on `0b590d3`. In both faults, the absence of bad news counted as good news.

**A hung reader.** Three readers were stopped with SIGSTOP, and two nodes restarted in turn. The highest reader lag fell from 11.9 s to 152 ms.
A reader counts as silent unless one of its three receivers hears it, and a receiver that did not list it as silent counted as hearing it. A restarted node lists nobody.
A receiver now counts only if it has run since the reader's last report.

| option | why not |
|---|---|
| Each node lists the readers that it hears | 30,000 IDs for 10,000 clients, in each of 60 points of the history |

What remains errs upwards: a running reader shows as silent while one node is cut off from it and both other receivers have restarted. Once all three have restarted, no node knows a hung reader.

**A second cluster.** `absent(ringkv_ready == 1)` spans all series, so one ready staging node hid the total outage of production. The alerts now group by the Prometheus job, and the dashboard selects one.
`up` cannot say which jobs are clusters, since agents are scraped too. So a job is a cluster if it has had `ringkv_ready` within a day.

**Tests.** `TestReaderStaysSilentAfterItsOtherReceiversRestart`, `TestAlertsOfOneClusterIgnoreAnother`.
