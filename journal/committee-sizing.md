# Committee sizing

**Problem.** Split 300 members into committees so that no leader sends the whole log to everyone,
while up to 99 members lie. Everything below is calculated. No layout was benchmarked against another.
The full tables and the sources are in `docs/internals/committee-sizing.md`.

## Who certifies the order

| Option | Result against 99 liars | Verdict |
|---|---|---|
| Trust each of 12 × 25, as GeoBFT and OmniLedger trust theirs | Some committee is always corrupted, 5.4 on average | Unsafe |
| Fewer, larger committees | 3 × 100 fails with probability 0.99. 2 × 150 always fails, as 2 × 49 < 99 | Unsafe |
| One sampled top committee | Needs 298 members for a risk of 1e-9 | Saves two votes |
| Two thirds of one committee as proof of storage | The liars alone are a quorum of some committee in 2.4e-3 of epochs | Unsafe |
| A quorum of all members | Safe for every placement; 299 votes to one leader | Chosen |

Sampling works when the liars are well under a third. With 30 liars a committee of 61 is enough, and
with 60 it takes 151. At a third the mean of the sample is the threshold itself, so a larger sample
does not help until it is nearly everyone.

## Size

With safety settled elsewhere, size trades a lane leader's upload, (size − 1) / count times the log
rate, against the chance of a bad lane and the number of certificates in each cut. 30 × 10 uploads 0.3
times the log rate, but 30 liars corrupt one with probability 0.30. 6 × 50 lowers that to 6.6e-7 and
uploads 8.2 times. 12 × 25 gives 2.4e-3 and 2 times. At 1,000 members, 40 × 25 uploads 0.6 times, and
the cost moves to verifying 40 certificates for each cut.

## Calculation

| Method | 12 × 25, 30 liars | Note |
|---|---|---|
| Each member lies independently with probability 0.1 | 5.5e-3 | Over twice too high: the number of liars is fixed |
| Hypergeometric tail × 12 (union bound) | 2.4e-3 | Good here, but it gives 5.4 for 99 liars |
| Product of truncated binomial polynomials, in `BigInteger` | 2.4e-3 | Chosen |

Subtracting in integers keeps probabilities such as 5.6e-18, which `1 - p` in doubles would lose.
`plan --members 1000 --liars 333` takes 1.3 s with the JVM's start, on a shared 32-vCPU machine. Tests
compare every figure with an enumeration of all liar sets up to 17 members. A separate Python script
with exact fractions produced the layout and region tables, and agrees with `plan` where both were run.

Two traps. The risk does not fall steadily with size, because sizes 3f + 2 and 3f + 3 add members and
no tolerance, so the search for a size is linear and not binary. And 2.4e-3 appears twice by
coincidence: a corrupted committee with 30 liars, and a liar quorum with 99.

## Regions

Stratifying changes nothing when faults are independent of region, and removes the risk when a whole
region of up to 96 members fails (0.92 without it, for a region of 75). For liars inside one region,
the same product applies with that region's share of each committee in place of the committee's size.

The first version of the assignment dealt the regions in the order of their names. Reading it showed
that the seed then has no effect if each member declares its own region, and that a member could pick
its committee by picking a name. Regions are now dealt in the order of their first appearance in the
shuffle.
