/** Builds the proofs that clients ask for, from the stores and from recently committed blocks. */
package org.zinnia.tierlog.execution.query;
