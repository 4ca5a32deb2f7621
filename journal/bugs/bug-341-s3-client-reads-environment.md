# Bug 341: the S3 client read the environment

**Found by** an independent model tester. With `AWS_USE_FIPS_ENDPOINT` or `AWS_USE_DUALSTACK_ENDPOINT` set, the client sent no request at all.

**Cause.** The AWS SDK has no switch that turns the environment off. It reads a variable for each setting that the builder leaves out.

**Fix.** The builder also sets those two, the handling of access points, the signature scheme and the retries. They came from the SDK's list, `SdkSystemSetting`, and its builder.

**Test.** `S3EnvironmentTest` runs the client in a process with ten such variables.

**Limits.** The SDK may still refuse a malformed variable, and copy one into its user agent. A later version of it may add variables.
