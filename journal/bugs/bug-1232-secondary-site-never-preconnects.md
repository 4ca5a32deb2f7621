# Bug 1232: a voting secondary site opened no connections ahead of need

**Fixed. Found by** an independent model tester, by reading.

**Cause.** `Preconnector` looked for its site id among the members. A voting secondary site was not found, and a demoted primary site was.

**Fix.** It uses the node id of the current configuration.

**Test.** `PreconnectorTest`. The effect on a change of leader was not measured.
