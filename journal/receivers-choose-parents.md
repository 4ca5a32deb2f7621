# Receivers choose their relay parents

## Problem

With a third absent, every live replica needs every batch. In 0.5.0 the leader signed a tree, and a receiver behind a dead or lying relay waited for a commit, 100 ms of gossip,
a repair delay of 150 ms or more, and a fetch from disk. Seven further rules had grown around that: weights, probes, exemptions, a doubling delay, urgent fetches, the fetch of a view's base,
and subscriptions to the leader.

The new design follows Plumtree: push along a tree, announce along a few other links, and graft the announcer when a push is late.
[Dissemination](../docs/internals/dissemination.md) describes it.
