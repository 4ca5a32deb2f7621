# Bug 1513: SDK retries added to an overload

**Found by** an independent model tester. Eight replicas at 50 Mbit/s carry 9,600/s. They were offered 38,000/s for 8 s, with two retries of each instruction. With one retry, goodput fell to 5,400 to 7,300/s. With two, 393 instructions and 310,000 retries had no answer 30 s after the load.

**Cause.** `retry` always signed a copy and sent it through another replica, also while the original was waiting for credit in the same client.

**Fix.** A retry with the token, term and bytes of a pending instruction gets that instruction's result. The original's failover bypasses a silent or censoring entry replica, so the copy gained nothing.
The result reaches the retry even if the caller has cancelled the original's future or let it time out. Each attached retry takes 128 bytes of the client's buffer.

**Result.** One run of the same case, with all processes on four busy cores: all 584,000 instructions and 608,000 retries were answered. Goodput was 7,400 to 8,100/s for 20 s, while the generator lagged by up to 6.7 s, and then 9,100 to 9,500/s. The mean is 91% of the capacity.

**Not covered.** A retry from another process still sends a copy.

**Tests.** `AttachedRetryTest`.
