# Bug 672: a voter that had missed all site switches found no peer

It asked only the sites that voted in its own latest epoch for boundaries. If those were gone, it never learned of their successors, although its configuration had their addresses.
It now asks each drawn peer's standby too. A client or command does so when it has too few answers from voters. `BoundaryFetcherTest` covers it. An independent model tester found the bug.
