# Bug 625: a fetch kept asking a dead peer

**Found by** a model tester: a bare quorum resumed after more than 5 s, because one replica lacked a block.

**Causes.**

- Among peers in backoff, `PeerSelector` preferred the one whose backoff ended first. A silent peer is avoided for 8 timeouts, and further
  timeouts do not extend that. A live peer whose answer was useless is avoided for up to 32. So the dead one got every request.
- An answer counted as useless if the requested blocks had meanwhile come from another peer.
- The three random candidates were drawn with replacement, and the last helpful peer was asked even after its connection had closed.
  The block fetcher was never told of closed connections.

**Fix.** Peers in backoff take turns, by the age of their last failure. Candidates are distinct, and an answer is useful if the requested
block is no longer missing. Preferring peers that answer at all was rejected: a liar that answers at once with nothing would get every request.

**Test:** `FetcherTest`.
