# Founding, monitoring and packaging

All timings are from a 32-core machine with a load average of 30 to 60 from other work, so CPU time is the
figure to trust.

## Founding

- **The descriptor is signed with the vote key,** the key that governance also uses. A separate identity key
  would be one more secret to store and rotate, and would still need its fingerprint compared out of band.
- **`--seed` is required.** The first plan was to hash the descriptors, which needs no agreement. But the last
  bank to publish could then generate keys until it liked its committee.
- **Members are sorted by name,** so the genesis does not depend on the order of a shell's glob.
- **A key directory is immutable.** A rotation makes a new one, so a failed or abandoned proposal cannot damage
  the keys in use. A `next_key_directory` config key existed for an hour. The fixed name `keys.next` replaced
  it, since a config change needs a restart.
- **`format` leaves a marker.** It was first beside the keys, where a rotation's `rm -r keys` deleted it, and is
  now beside the config. Asking the peers whether the cluster has begun was rejected: that needs the network
  before the first start.

## Monitoring

- Every metric is a callback over the status that the protocol thread already builds each 50 ms. The only new
  work there is one pass over the lanes for `stalledLanes`.
- Without `monitoring_listen_address`, `-Xlog:class+load` shows no class of Prometheus or of the HTTP server,
  and there is no new thread. With it there are 6 more threads, and the first 300 scrapes (13 KB each) cost
  15 ms of CPU each, compilation included.
- There is no latency histogram and no sync timer, since both would run on the instruction path.
- **What "stalled" means.** "No bytes ordered" also describes an idle lane. `Lane.getWaitingMs` misses a dead
  committee, whose bundles never reach a batch that others hold. The entry replica's suspicion sees both, but
  its back-off outlasts the fault by minutes. The metric is therefore: waiting too long, or still at the tip
  at which it lost a bundle.
- `packaging/check-monitoring.sh` with Prometheus 2.42: all 21 dashboard queries returned data. Pausing two of
  a committee's four members for 50 s fired the alert for that lane alone after 35 s (the rule waits 30 s),
  and it resolved 7 s after they resumed. The dashboard has not been opened in Grafana.
- SIGTERM exits with 143, as other JVM services do. `Runtime.halt(0)` in the hook would skip the deletion of
  the unpacked native libraries.

## Packaging

- `tierlog start` gets its JVM options by running `JvmSizing` in a small JVM first. A shared options file could
  not hold the arithmetic on cores and memory, and a parent JVM would stay resident and forward signals.
- The module list first came from `jdeps`. It failed, with the error on standard output, as soon as a
  dependency was a named module with a missing requirement. The list is now fixed.
- An AOT cache for the commands, trained on one `submit`, cut `tierlog status` from 12.5 s to 9.8 s of CPU and
  from 5.4-7.0 s to 3.8-4.5 s of wall time (three alternating runs). It was dropped: it needs a running cluster
  during packaging. Replicas [later got one](power-cut.md).

## Testing the guide

The test runs the guide's own shell blocks, and fails if one is left out. With a JVM for each of its commands it took
283 s on two contended cores. It now runs the short commands in the test's JVM, through a shell function, and takes
76 s there; replicas are still processes started by the launcher. With `guide.home` every command is the tarball's.
A wrong hash planted for one index failed the final comparison of the logs.

Of the 2.8 s that `keygen` took, 1.1 s passed before the command began, mostly in building picocli's model of all
commands. `main` now builds only the named one; that gain has not been measured by itself.
