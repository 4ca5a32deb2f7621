# Bug 1053: a replica signed with replaced keys, and peers ignored its replacement for a day

Fixed. An independent model tester found it. A record replaced a voter's keys while its old process had no `keys.next`. Before it exited, that process signed in the new epoch. Peers barred the member for the epoch,
so the replica with the right keys could not vote, and one crash then stopped the log. By reading, a thief of the old keys could do the same.

**Cause.** The keyring returns any keys for a configuration whose keys it lacks, which replaying history needs, and the replica kept voting across the boundary with them. Peers bar a member id, and keep a revoked
connection for two round trips.

**Fix.** A message counts for a member only under the certificate that the message's epoch lists.

- Each frame keeps its connection's certificate. Once that is revoked, the transport delivers no reply signature from it, and only those messages of an epoch in which it was valid.
- Messages of the next epoch that have arrived before the boundary was known are dropped if the boundary replaces their sender.
- A replica that lacks its keys of the next epoch starts it as after a restart, and so signs nothing binding. It would otherwise store signatures that its successor on the same disk might send.

**Not chosen.** Running no engine without the keys would make every replica that replays an epoch from before its rotation a follower. Adding changed secondary sites to the members that lead last changes the leader schedule,
and is not needed.

**Test.** `RevokedConnectionTest` covers the transport. `MissingNextKeysTest` covers the replica without its keys, and fails without that part. Such a replica still sends timeout votes, and would recover if peers heard it, so this part relies on the first. The dropping of early messages has no test. The tester's script, `replaced_keys_sign_and_bar_member.py`, shows the failure before the fix.

**Cost.** Not measured. A replica that has rotated its certificate correctly is not heard in the new epoch until it has reconnected, after two round trips. A rotation reads the new key files once more.
