/** Runs an application in a test, and detects non-determinism. It needs no test framework. */
package org.zinnia.tierlog.runtime.testkit;
