/** Verification and re-execution of a whole log from the genesis, trusting nothing else. */
package org.zinnia.tierlog.replica.audit;
