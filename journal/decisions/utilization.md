# Batching by utilization

This replaces the cycles of [cycles.md](cycles.md), and the interval for a slow network of [pacing.md](pacing.md).

## Problem

At 76,600 writes/s a write waited for four cycles of 2 ms, which was two thirds of its median latency, although each loop slept for a third of the time.
Three rules set the wait: the rate of records, a feedback from the clients' round trips, and `--batch-interval`. The first was tuned for one machine's speed.

## The rule

A loop reads its clients once in each batch interval, and adjusts that interval so that it is busy for 72% of the time. Neighbors, the disk and all output are served at once.
