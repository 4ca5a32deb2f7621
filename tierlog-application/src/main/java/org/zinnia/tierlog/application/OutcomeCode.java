package org.zinnia.tierlog.application;

/**
 * A result of an instruction. The log certifies the code of every instruction.
 *
 * @param code 0 to {@link Schema#MAX_ID}. Receipts outlive upgrades, so never reuse one.
 * @param isRejection whether returning it rolls back the instruction's writes and events
 */
public record OutcomeCode(int code, String name, boolean isRejection) {
  /** The application threw a {@link RuntimeException}, or returned an undeclared code. */
  public static final OutcomeCode APPLICATION_ERROR = createRejection(255, "application_error");

  /** A gateway submitted the instruction for another application, so this one was not called. */
  public static final OutcomeCode WRONG_APPLICATION = createRejection(254, "wrong_application");

  /** The instruction has added rows for which its member has no room in the state's quota. */
  public static final OutcomeCode STATE_FULL = createRejection(253, "state_full");

  public OutcomeCode {
    Arguments.checkRange("outcome code", code, 0, 255);
    Arguments.checkName("outcome name", name);
  }

  public static OutcomeCode createSuccess(int code, String name) {
    return new OutcomeCode(code, name, false);
  }

  public static OutcomeCode createRejection(int code, String name) {
    return new OutcomeCode(code, name, true);
  }
}
