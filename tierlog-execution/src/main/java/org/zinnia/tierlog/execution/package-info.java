/** Executes committed blocks, and keeps the resulting states until checkpoints certify them. */
package org.zinnia.tierlog.execution;
