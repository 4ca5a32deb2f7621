# Bug 1004: a jar computes other outcomes in the test kit, a replica, the tarball and `audit`

Fixed, except for a locale or charset whose name the jar computes. An independent model tester found it, in three forms.

| Form | Cause | Fix |
|---|---|---|
| `ServiceLoader` and `ResourceBundle` find nothing in the jar, so a rule is skipped or execution stops | `JarClassLoader` served only `getResourceAsStream` | From version 5 it serves URLs and the entries of a multi-release jar, and hides the modules that the tarball lacks |
| `audit` fails an intact log of a jar that calls `XMLInputFactory.newFactory()` | The context class loader was the host's, whose class path differs between commands | Every call into a jar sets it: to the jar's loader, or under version 4 to a replica's class path |
| On the tarball, a German amount is parsed under the root locale, and a replica on a whole JDK diverges | The tarball's runtime lacks `jdk.localedata` and `jdk.charsets` | `genesis`, `lab up` and `governance propose` refuse a jar that names such a locale or charset, and the test kit's scanner reports it |

## Options for locales and charsets

A JVM has these data or lacks them as a whole, and one process executes the history of both versions. All of these were judged on paper.

| Option | Verdict |
|---|---|
| Add the two modules to the tarball | Version 4's history of a tarball would replay to other outcomes. Locale data also change with each JDK |
| Start every JVM with `--limit-modules` | The same for history that a whole JDK executed, and the test kit runs in its user's JVM |
| Refuse every look-up by a computed name too | It refuses common libraries for code that an application never calls |
| Rewrite the jar's calls while loading it, so that they throw | Not tried. It would miss the JDK's own look-ups, as for the `encoding` of an XML declaration |
| Refuse constant names, and let the scanner report computed ones | Chosen |

**Two later finds** of an independent model tester, both fixed. The scanner missed `Locale.Builder.setRegion` and method references. Version 4's context loader had the platform loader as its parent,
so `audit` failed a jar that had found the JDK's tools as services. The tester also judged the adapted script weaker, since it compares no outcomes on a cluster.

**Still open.** A name that comes from an instruction, a setting or a resource can work on a whole JDK and fail on the tarball. A replica on the other kind of runtime than the quorum then exits with `execution diverged`.

**Tests.** `JarEnvironmentTest`. Its three expected failures became tests through a jar's outcomes, since the factory is now a wrapper. The one that required the two modules in the tarball
pinned the first option, and is replaced by the refusal and by an expected failure for a computed name.

**Scripts.** `tarball_jar_lacks_locale_data.py` now ends in its set-up, because the scanner reports its jar. The adapted copy requires that report, and the refusal by `genesis`.

**Cost.** Two writes of a thread's field for each call into a jar; not measured. A jar whose library names another locale is refused until that class is left out.
