package org.zinnia.tierlog.gateway.iso20022;

import com.ctc.wstx.util.SymbolTable;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * The names of one document. Woodstox's own table searches names with one hash code linearly, and a
 * {@link HashMap} does so in logarithmic time. Not thread-safe.
 */
final class NameTable extends SymbolTable {
  /** The parser compares prefixes with these two literals by identity. */
  private final Map<String, String> names = new HashMap<>(Map.of("xml", "xml", "xmlns", "xmlns"));

  @Override
  public String findSymbol(char[] buffer, int offset, int length, int unusedHash) {
    return findSymbol(new String(buffer, offset, length));
  }

  @Override
  public String findSymbol(String name) {
    return names.computeIfAbsent(name, Function.identity());
  }
}
