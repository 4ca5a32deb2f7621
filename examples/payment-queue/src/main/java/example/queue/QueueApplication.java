package example.queue;

import java.nio.ByteBuffer;
import java.util.List;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;

/** Gross settlement, in which a payment that lacks funds waits instead of failing. */
final class QueueApplication implements Application {
  /** It has the layout of the built-in ledger's transfer, so the same clients can send it. */
  static final byte PAY = 1;

  static final byte SET_LIMIT = 0x40;
  static final byte CANCEL = 0x41;

  private final ApplicationConfiguration configuration;
  private final BusinessDay day;

  QueueApplication(ApplicationConfiguration configuration) {
    this.configuration = configuration;
    this.day = new BusinessDay(configuration);
  }

  @Override
  public Schema getSchema() {
    return QueueSchema.SCHEMA;
  }

  @Override
  public void applyConfiguration(BlockContext context) {
    new Accounts(context).openAccounts(configuration.members());
  }

  @Override
  public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
    ByteBuffer payload = instruction.payload();
    int member = instruction.member();
    int kind = payload.hasRemaining() ? payload.get() : 0;
    if (kind == PAY && payload.remaining() >= 3 * Long.BYTES) {
      return executePayment(
          context,
          member,
          new QueuePayment(
              instruction.index(), payload.getLong(), payload.getLong(), payload.getLong()));
    }
    if (kind == SET_LIMIT && payload.remaining() == Integer.BYTES + Long.BYTES) {
      return setLimit(context, member, payload.getInt(), payload.getLong());
    }
    if (kind == CANCEL && payload.remaining() == 2 * Long.BYTES) {
      return cancelPayment(context, member, payload.getLong(), payload.getLong());
    }
    return QueueSchema.MALFORMED;
  }

  private OutcomeCode executePayment(BlockContext context, int member, QueuePayment payment) {
    if (payment.amount() < 1
        || payment.amount() > QueuePayment.MAX_AMOUNT
        || payment.payer() == payment.payee()) {
      return QueueSchema.MALFORMED;
    }
    if (QueuePayment.getMember(payment.payer()) != member) {
      return QueueSchema.NOT_OWNER;
    }
    Accounts accounts = new Accounts(context);
    long balance = accounts.getBalance(payment.payer());
    if (balance == Accounts.NO_ACCOUNT
        || accounts.getBalance(payment.payee()) == Accounts.NO_ACCOUNT
        || !configuration.isActive(QueuePayment.getMember(payment.payee()))) {
      return QueueSchema.UNKNOWN_ACCOUNT;
    }
    if (accounts.exceedsTotal()) {
      return QueueSchema.BALANCE_OVERFLOW;
    }
    if (!day.tryOpen(context)) {
      return QueueSchema.AFTER_CUT_OFF;
    }
    Queues queues = new Queues(context.getState());
    if (balance < payment.amount()
        || accounts.getHeadroom(payment.getPair()) < payment.amount()
        || queues.hasPayments(payment.payer())) {
      return queues.tryAppend(payment) ? QueueSchema.QUEUED : QueueSchema.QUEUE_FULL;
    }
    accounts.settlePayment(payment);
    queues.markChanged(payment.payee());
    return QueueSchema.SETTLED;
  }

  private OutcomeCode setLimit(BlockContext context, int member, int counterparty, long limit) {
    if (!configuration.isActive(counterparty)
        || counterparty == member
        || limit < 0
        || limit > Accounts.MAX_LIMIT) {
      return QueueSchema.MALFORMED;
    }
    context
        .getState()
        .putLong(QueueSchema.LIMITS, ((long) member << Integer.SIZE) | counterparty, limit);
    return QueueSchema.LIMIT_SET;
  }

  private static OutcomeCode cancelPayment(
      BlockContext context, int member, long account, long id) {
    if (QueuePayment.getMember(account) != member) {
      return QueueSchema.NOT_OWNER;
    }
    Queues queues = new Queues(context.getState());
    List<QueuePayment> payments = queues.listPayments(account);
    if (!payments.removeIf(payment -> payment.id() == id)) {
      return QueueSchema.NOT_QUEUED;
    }
    queues.shortenQueue(account, payments, 1);
    queues.markChanged(account);
    return QueueSchema.CANCELLED;
  }

  @Override
  public void endBlock(BlockContext context) {
    if (day.tryOpen(context)) {
      new Offsetting(context).settleQueues();
    } else {
      BusinessDay.clearRows(context);
    }
  }
}
