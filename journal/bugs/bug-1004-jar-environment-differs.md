# Bug 1004: a jar computes other outcomes in the test kit, a replica, the tarball and `audit`

Open. An independent model tester found it, in three forms.

| Form | Cause |
|---|---|
| On the tarball, a German amount is parsed under the root locale, and a replica on a whole JDK diverges | The tarball's runtime lacks `jdk.localedata` and `jdk.charsets` |
| `ServiceLoader` and `ResourceBundle` find nothing in the jar, so a rule is skipped or execution stops | `JarClassLoader` serves only `getResourceAsStream`, and the test kit does not use that loader |
| `audit` fails an intact log of a jar that calls `XMLInputFactory.newFactory()` | The context class loader is the host's, whose class path differs between commands |

No fix has been tried. Each would change the outcomes of jars that already run, so it needs a protocol version, and history must replay in the old environment.

`JarEnvironmentTest` has one test for each cause, marked as expected to fail. That of the tarball reads the list of modules, and builds no runtime.
