package org.zinnia.tierlog.gateway.grpc;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.client.Proven;
import org.zinnia.tierlog.gateway.api.ApplicationReads;
import org.zinnia.tierlog.gateway.api.Fields;
import org.zinnia.tierlog.gateway.api.InstructionFields;
import org.zinnia.tierlog.gateway.api.LegFields;
import org.zinnia.tierlog.gateway.payment.KeyedInstruction;
import org.zinnia.tierlog.gateway.v1.GetApplicationResponse;
import org.zinnia.tierlog.gateway.v1.GetReservationResponse;
import org.zinnia.tierlog.gateway.v1.Instruction;
import org.zinnia.tierlog.gateway.v1.Leg;
import org.zinnia.tierlog.gateway.v1.LinkedTransfers;
import org.zinnia.tierlog.gateway.v1.QueryRowsResponse;
import org.zinnia.tierlog.gateway.v1.ReadEventsResponse;
import org.zinnia.tierlog.gateway.v1.SubmitInstructionsRequest;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.QueryResult;

/**
 * Converts instructions, and the answers of {@link ApplicationReads}, to and from protobuf
 * messages.
 */
final class ApplicationMessages {
  private ApplicationMessages() {}

  static List<KeyedInstruction> decodeInstructions(SubmitInstructionsRequest request) {
    return Fields.parseElements(
        "instructions",
        request.getInstructionsList(),
        message ->
            new KeyedInstruction(
                message.getIdempotencyKey(), decodeOperation(message).toInstruction()));
  }

  private static InstructionFields.Operation decodeOperation(Instruction message) {
    return switch (message.getOperationCase()) {
      case OPEN_ACCOUNT ->
          new InstructionFields.OpenAccount(
              message.getOpenAccount().getAccount(), message.getOpenAccount().getCurrency());
      case CLOSE_ACCOUNT ->
          new InstructionFields.CloseAccount(message.getCloseAccount().getAccount());
      case FUND -> {
        var fund = message.getFund();
        yield new InstructionFields.Fund(fund.getAccount(), fund.getAmount(), fund.getCurrency());
      }
      case DEFUND -> {
        var defund = message.getDefund();
        yield new InstructionFields.Defund(
            defund.getAccount(), defund.getAmount(), defund.getCurrency());
      }
      case LINKED_TRANSFERS ->
          new InstructionFields.LinkedTransfers(
              decodeLegs(message.getLinkedTransfers().getLegsList()),
              findExpiry(message.getLinkedTransfers()));
      case RESERVE ->
          new InstructionFields.Reserve(
              decodeLegs(message.getReserve().getLegsList()), findExpiry(message.getReserve()));
      case POST_RESERVATION -> {
        var post = message.getPostReservation();
        yield new InstructionFields.PostReservation(
            post.hasReservationId() ? post.getReservationId() : null,
            post.getTerm(),
            decodeLegs(post.getLegsList()));
      }
      case VOID_RESERVATION -> {
        var voided = message.getVoidReservation();
        yield new InstructionFields.VoidReservation(
            voided.hasReservationId() ? voided.getReservationId() : null, voided.getTerm());
      }
      case ASSIGN_AGENT -> {
        var assignment = message.getAssignAgent();
        yield new InstructionFields.AssignAgent(
            assignment.getAgent(), assignment.hasMember() ? assignment.getMember() : null);
      }
      case CHOOSE_AGENT_ACCOUNT -> {
        var choice = message.getChooseAgentAccount();
        yield new InstructionFields.ChooseAgentAccount(
            choice.getAgent(), choice.getAccount(), choice.getCurrency());
      }
      case APPLICATION -> {
        var application = message.getApplication();
        yield new InstructionFields.Application(
            Bytes.wrap(application.getPayload().toByteArray()),
            application.hasJarSha256() ? application.getJarSha256() : null);
      }
      case OPERATION_NOT_SET -> throw new IllegalArgumentException("field operation is missing");
    };
  }

  private static @Nullable String findExpiry(LinkedTransfers message) {
    return message.hasExpiresAt() ? message.getExpiresAt() : null;
  }

  private static List<LegFields> decodeLegs(List<Leg> legs) {
    return legs.stream()
        .map(leg -> new LegFields(leg.getFrom(), leg.getTo(), leg.getAmount(), leg.getCurrency()))
        .toList();
  }

  static GetReservationResponse encodeReservation(ApplicationReads.PendingReservation reservation) {
    GetReservationResponse.Builder response =
        GetReservationResponse.newBuilder()
            .setReservationId(reservation.reservationId())
            .setTerm(reservation.term())
            .setMember(reservation.member())
            .setLogSize(reservation.logSize());
    for (LegFields leg : reservation.legs()) {
      response
          .addLegsBuilder()
          .setFrom(Objects.requireNonNull(leg.from()))
          .setTo(Objects.requireNonNull(leg.to()))
          .setAmount(Objects.requireNonNull(leg.amount()))
          .setCurrency(Objects.requireNonNull(leg.currency()));
    }
    if (reservation.expiresAt() != null) {
      response.setExpiresAt(reservation.expiresAt().toString());
    }
    return response.build();
  }

  static GetApplicationResponse encodeDescription(ApplicationReads.Description description) {
    GetApplicationResponse.Builder response =
        GetApplicationResponse.newBuilder().putAllSettings(description.spec().settings());
    Hash jarSha256 = description.spec().jarSha256();
    if (jarSha256 != null) {
      response.setJarSha256(jarSha256.toHex());
    }
    for (var outcome : description.schema().outcomes()) {
      response
          .addOutcomesBuilder()
          .setCode(outcome.code())
          .setName(outcome.name())
          .setRejection(outcome.isRejection());
    }
    for (var type : description.schema().eventTypes()) {
      response.addEventTypesBuilder().setId(type.id()).setName(type.name());
    }
    for (var table : description.schema().tables()) {
      response
          .addTablesBuilder()
          .setId(table.id())
          .setName(table.name())
          .setKeyBytes(table.keyBytes());
    }
    return response.build();
  }

  static QueryRowsResponse encodeRows(Proven<QueryResult> answer) {
    QueryRowsResponse.Builder response =
        QueryRowsResponse.newBuilder().setLogSize(answer.logSize());
    for (var row : answer.value().rows()) {
      response.addRows(
          QueryRowsResponse.Row.newBuilder()
              .setKey(ByteString.copyFrom(row.getKey()))
              .setValue(ByteString.copyFrom(row.getValue())));
    }
    Query remainder = answer.value().remainder();
    if (remainder != null) {
      response.setNextKey(ByteString.copyFrom(remainder.getFirstKey()));
    }
    return response.build();
  }

  static ReadEventsResponse encodeEvents(ApplicationReads.Events page) {
    ReadEventsResponse.Builder response =
        ReadEventsResponse.newBuilder()
            .setNextBatch(page.nextBatch())
            .setNextCursor(page.nextCursor())
            .setBatchCount(page.batchCount())
            .setLogSize(page.logSize());
    for (ApplicationReads.Event event : page.events()) {
      var message =
          response
              .addEventsBuilder()
              .setType(event.type())
              .setPayload(Messages.wrapBytes(event.payload()))
              .setTime(event.time().toString());
      if (event.index() != null) {
        message.setIndex(event.index());
      }
    }
    return response.build();
  }
}
