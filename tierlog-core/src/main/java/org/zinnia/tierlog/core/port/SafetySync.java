package org.zinnia.tierlog.core.port;

/**
 * What {@link ReplicaStore#syncSafetyState} has made durable.
 *
 * @param safetyPosition the engine states and uncommitted blocks below it are durable
 * @param logPosition all records below it are durable
 */
public record SafetySync(long safetyPosition, long logPosition) {}
