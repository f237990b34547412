# The hedge budget never refilled

## Problem

A read that is late by 3 times the usual latency is reconstructed, if a budget allows it. The budget starts at 256 reads, a hedge takes 8, and each read
earns 0.1. The commit that made reads and repair share one reconstruction engine (08a5b018, in 0.2.0) lost the call that earns it. So each class of reads of a
gateway was hedged 32 times in its life. After that, a read of a slow or paused disk waited for the stall delay of 30 ms instead of 3 ms, until the disk was avoided.

It was found by reading: `HedgePolicy::record_request` had no caller. Every test started a new gateway and needed fewer than 32 hedges, and so do short benchmarks.

## Fix

The call is back. `TimelyReadsRefillTheHedgeBudget` needs 64 hedges, and fails without it.
