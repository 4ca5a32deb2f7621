package org.zinnia.tierlog.application;

/**
 * Business rules that every replica executes over the log. One thread makes every call.
 *
 * <p>An implementation must be deterministic: its results depend only on its {@link
 * ApplicationConfiguration} and on the arguments of the call. All mutable data belongs in the
 * {@link State}, since a replica may replace the instance between any two blocks.
 *
 * <p>An {@link Error} or an endless loop may occur on one replica only, so it stops execution and
 * never becomes an outcome. Never catch an {@code Error}.
 */
public interface Application {
  /** Returns the outcome codes, event types and tables. Using an undeclared one throws. */
  Schema getSchema();

  /**
   * Initializes or migrates the state. It is called once for each configuration, before that
   * configuration's first instruction, and is not repeated after a restart. An exception stops
   * execution, since the rules would otherwise run on a state that they do not expect.
   */
  default void applyConfiguration(BlockContext context) {}

  /**
   * Names the rows that {@code instruction} will probably access, so that the runtime can load
   * those of many instructions at once. It affects speed only: a replica may skip the call, and
   * ignores a {@link RuntimeException}.
   */
  default void prefetchRows(Instruction instruction, Prefetcher prefetcher) {}

  /**
   * Executes one instruction. The log orders any bytes that a member signs, so invalid input needs
   * an outcome code too.
   *
   * <p>Returning a rejection rolls back the call's writes and events. So does a {@link
   * RuntimeException}, whose outcome is {@link OutcomeCode#APPLICATION_ERROR}.
   */
  OutcomeCode executeInstruction(Instruction instruction, BlockContext context);

  /**
   * Runs after the rollback of a rejected instruction, to emit events that tell its parties. Its
   * writes are rolled back too. The payload's position is as {@link #executeInstruction} has left
   * it.
   */
  default void onRejection(Instruction instruction, OutcomeCode outcome, BlockContext context) {}

  /**
   * Runs after the instructions of every block, including an empty one. Its work must be bounded,
   * since every later outcome waits for it. A {@link RuntimeException} rolls back the call's writes
   * and events, and execution continues.
   */
  default void endBlock(BlockContext context) {}
}
