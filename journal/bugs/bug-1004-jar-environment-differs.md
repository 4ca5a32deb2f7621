# Bug 1004: a jar computes other outcomes in the test kit, a replica, the tarball and `audit`

Fixed, within the limits below. An independent model tester found it, in three forms.

| Form | Cause | Fix |
|---|---|---|
| `ServiceLoader` and `ResourceBundle` find nothing in the jar, so a rule is skipped or execution stops | `JarClassLoader` served only `getResourceAsStream` | From version 5 it serves URLs and the entries of a multi-release jar, and hides the modules that the tarball lacks |
| `audit` fails an intact log of a jar that calls `XMLInputFactory.newFactory()` | The context class loader was the host's, whose class path differs between commands | Every call into a jar sets it: to the jar's loader, or under version 4 to a replica's class path |
| On the tarball, a German amount is parsed under the root locale, and a replica on a whole JDK diverges | The tarball's runtime lacks `jdk.localedata` and `jdk.charsets` | `genesis`, `lab up` and `governance propose` refuse a jar that names such a locale or charset, and the test kit's scanner reports it |

## Options for locales and charsets

A JVM has these data or lacks them as a whole, and one process executes the history of both versions. These were first judged on paper.

| Option | Verdict |
|---|---|
| Add the two modules to the tarball | Version 4's history of a tarball would replay to other outcomes. Locale data also change with each JDK |
| Start every JVM with `--limit-modules` | The same for history that a whole JDK executed, and the test kit runs in its user's JVM |
| Refuse every look-up by a computed name too | It refuses common libraries for code that an application never calls |
| Rewrite the jar's calls while loading it, so that they throw | It would miss the JDK's own look-ups of charsets, as for the `encoding` of an XML declaration. Later chosen for locales |
| Refuse constant names, and let the scanner report computed ones | Chosen first, and kept. A name from an instruction still made a replica on the other kind of runtime exit with `execution diverged` |

**Two later finds** of an independent model tester, both fixed. The scanner missed `Locale.Builder.setRegion` and method references. Version 4's context loader had the platform loader as its parent,
so `audit` failed a jar that had found the JDK's tools as services. The tester also judged the adapted script weaker, since it compares no outcomes on a cluster.

## Computed names

| Data | From version 5 | Why this direction |
|---|---|---|
| Locales | `LocaleRewriter` redirects a jar's sources of locales to `PortableLocales`, which throws for all but three | The data change with each JDK, so giving them to everyone would not make outcomes equal |
| Charsets | The tarball has `jdk.charsets`. `ExtendedCharsets` hides it there while a version 4 call is on the thread | The JDK's own look-ups can be filtered only through its internals. This direction needs them on the tarball's one JDK, and not in a user's test JVM |

Wrapping the JDK's list of extended providers hid nothing at first: after a miss, the JDK finds the same module again as a service, so that registration is removed too. Its cache of two look-ups is flushed
before a version 4 call. The XSLT processor creates the locale of `xsl:sort lang` itself, so a jar with such a stylesheet is refused.

An independent model tester then found that `DecimalStyle.getAvailableLocales()` escaped, because it returns a set. It is rewritten now, and `JarEnvironmentTest` failed before that.
A listing of the public methods of the `java.*` modules that return locales showed no other static list of them.

**Limits,** all by reading:

- A jar can still obtain a locale by reflection, by deserialization, or through a stylesheet that it builds at run time. It is not sandboxed.
- A test that gives `ApplicationTester` the factory's class, and not the loaded jar, is not rewritten. The scanner reports its computed names.
- The XML serializer keeps a static table of encodings. It is filled with the charsets visible, so that version 5 equals a whole JDK. A version 4 jar that *wrote* XML in an extended charset on the tarball got a fallback, whose bytes may now differ.
  The test compares only the declared encoding there.
- A later JDK could change the data of the three locales. Only JDK 25 was available.

**Tests.** `JarEnvironmentTest`. Its three first expected failures became tests through a jar's outcomes, since the factory is now a wrapper. The last one, for a computed charset, became a comparison of three JVMs:
a whole JDK, one with the tarball's modules and options, and one without the charsets, with versions 4 and 5 alternating.

**Scripts.** The original `tarball_jar_lacks_locale_data.py` ends in its set-up, because its constant names are refused. A first adaptation required only that refusal. The present one also takes the names from instructions, and held:

- Two replicas on the tarball and two on a whole JDK gave the test kit's outcomes, and each kind audited the other's data.
- A cluster on the tarball of 0.4.0 kept its outcomes on this tarball under version 4, gave the test kit's under version 5, and passed `audit` over both.

**Cost.** Two writes of a thread's field for each call into a jar, and a scan of each class as it loads; not measured. A jar whose library names another locale is refused until that class is left out.
