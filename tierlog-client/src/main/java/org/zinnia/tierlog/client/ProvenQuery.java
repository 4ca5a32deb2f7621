package org.zinnia.tierlog.client;

import org.zinnia.tierlog.protocol.state.QueryResult;

/** The verified answer to a query, and the file that proves it to a third party. */
public record ProvenQuery(Proven<QueryResult> answer, QueryFile file) {}
