# Bug 1422: after bug 1420, a second plan that names the new host does not resume the log

**Open.** **Found by** an independent model tester, on real processes, in three runs of three. There was no control, and earlier code was not run.

**Symptom.** The log has stopped as in [bug 1420](bug-1420-moved-member-counted-by-old-host.md). A second plan ignores the member without keys, and names the moved member's new host, which runs on an empty disk.
That host stays at height 0, and the log has not resumed after a wait of 55 or 80 s. Neither `recovery submit` nor `/readyz` says why.

**Suspected cause,** not verified. The new host knows the discarded boundaries, which rotate the keys of two of the four members. `TermExchange` then refuses the first plan's boundary by `hasCurrentSigners`, unless both other members are among its three signers.
In one run of bug 1420 the host did accept that boundary. If this is the cause, it is the limit on retired vote keys in the reference's section on leases, which speaks only of replicas that a plan has not named.

**Fix.** No fix was tried.

**The control.** An independent model tester later chose the signers of the first plan's boundary. With one signer that still had those keys the second plan failed, and with two it resumed the log. That fits the suspected cause.

**The operator's way out.** Empty and restart the moved member's new host. That worked in two runs of two, once with a further plan. Since the fix of bug 1420, no way into this state is known.

**Test.** None. It needs two plans, each with a wait of 35 s, and by the suspected cause its result depends on which members sign the boundary.
