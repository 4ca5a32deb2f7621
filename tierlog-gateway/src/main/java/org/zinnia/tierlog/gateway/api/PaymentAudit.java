package org.zinnia.tierlog.gateway.api;

import com.google.common.collect.Lists;
import io.netty.util.NetUtil;
import java.lang.System.Logger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.zinnia.tierlog.gateway.access.Caller;
import org.zinnia.tierlog.gateway.payment.KeyedInstruction;
import org.zinnia.tierlog.gateway.payment.KeyedRecord;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Logs who made each payment. The payments are logged before their submission, because they may be
 * saved even if the request fails. Each line ends in JSON, so that no caller's text can forge a
 * field.
 */
final class PaymentAudit {
  private static final Logger LOGGER = System.getLogger(PaymentAudit.class.getName());

  /** Keeps a line below the 48 KiB at which systemd's journal splits it. */
  private static final int MAX_PAYMENTS_PER_LINE = 200;

  private static final AtomicLong SUBMISSION_COUNT = new AtomicLong();

  private final AuditLog log;

  PaymentAudit(AuditLog log) {
    this.log = log;
  }

  /** Runs {@code submission}, which submits {@code payments}, and returns its results. */
  List<SubmitResult> runSubmission(
      Caller caller,
      List<? extends KeyedRecord> payments,
      long deadlineNs,
      Supplier<List<SubmitResult>> submission) {
    ObjectNode header =
        JsonMapper.shared()
            .createObjectNode()
            .put("caller", caller.getName())
            .put("address", NetUtil.toSocketAddressString(caller.getAddress()))
            .put("submission", SUBMISSION_COUNT.incrementAndGet());
    List<String> requestLines =
        formatEvent("payments requested", header, payments, PaymentAudit::addRequestFields);
    log.writeLines(requestLines, deadlineNs);
    List<SubmitResult> results = submission.get();
    // The ordered log has the results too, so a response does not wait for these lines.
    formatEvent(
            "payments answered",
            header,
            results,
            (fields, result) ->
                fields
                    .put("key", result.idempotencyKey())
                    .put("status", result.status().name().toLowerCase(Locale.ROOT))
                    .put("index", result.status().isRefusal() ? null : result.index()))
        .forEach(line -> LOGGER.log(Logger.Level.INFO, line));
    return results;
  }

  private static void addRequestFields(ObjectNode fields, KeyedRecord keyed) {
    fields.put("key", keyed.idempotencyKey());
    if (keyed instanceof Payment payment) {
      fields
          .put("from", payment.transfer().payer().toString())
          .put("to", payment.transfer().payee().toString())
          .put("amount", payment.transfer().amount());
      if (payment.currency() != null) {
        fields.put("currency", payment.currency().toString());
      }
    } else if (keyed instanceof KeyedInstruction instruction) {
      // The fields of one instruction may exceed a line.
      fields
          .put("type", instruction.instruction().getClass().getSimpleName())
          .put("digest", instruction.computeDigest().toHex());
    }
  }

  private static <T> List<String> formatEvent(
      String event, ObjectNode header, List<T> payments, BiConsumer<ObjectNode, T> addFields) {
    List<String> lines = new ArrayList<>();
    for (List<T> part : Lists.partition(payments, MAX_PAYMENTS_PER_LINE)) {
      ObjectNode line = header.deepCopy();
      ArrayNode elements = line.putArray("payments");
      part.forEach(payment -> addFields.accept(elements.addObject(), payment));
      lines.add(event + " " + line);
    }
    return lines;
  }
}
