/** The latency of each stage of an instruction's path, from a sample that the lab traces. */
package org.zinnia.tierlog.lab.stage;
