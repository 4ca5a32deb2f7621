package org.zinnia.tierlog.gateway.api;

import java.util.List;
import org.zinnia.tierlog.client.AccountStatement;

/**
 * A member's certified balances below {@code firstIndex} and below {@code endIndex}, which are of
 * {@code term}.
 */
public record MemberStatement(
    long firstIndex, long endIndex, long term, List<AccountStatement> accounts) {}
