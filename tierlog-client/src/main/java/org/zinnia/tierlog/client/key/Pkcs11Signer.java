package org.zinnia.tierlog.client.key;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * An Ed25519 key in a hardware security module. While the module fails, {@link #sign} waits and
 * logs in again, so its callers see a delay and lose no submission.
 */
public final class Pkcs11Signer implements Signer {
  private static final System.Logger LOGGER = System.getLogger(Pkcs11Signer.class.getName());
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_PIN_BYTES = 256;

  /** No message of the protocol has this prefix. */
  private static final Bytes TEST_MESSAGE = Bytes.encodeUtf8("test of a tierlog client key");

  private final Pkcs11Uri uri;
  private final Pkcs11Module module;
  private final Bytes publicKey;
  private final PinRejection rejection;

  /** Null after a failure. */
  private @Nullable Login login;

  private record Login(Pkcs11Session session, long privateKey, Bytes publicKey) {}

  private static final class RejectedPinException extends IOException {
    private static final long serialVersionUID = 1;

    RejectedPinException(Pkcs11Uri uri) {
      super(
          "token \"%s\" has rejected the PIN in %s, which is not tried again until that file is written anew"
              .formatted(uri.tokenLabel(), uri.pinFile()));
    }
  }

  private Pkcs11Signer(Pkcs11Uri uri, PinRejection rejection) throws IOException {
    this.rejection = rejection;
    this.uri = uri;
    this.module = Pkcs11Module.load(uri.modulePath());
    synchronized (module) {
      Login first = logIn(null);
      this.publicKey = first.publicKey();
      this.login = first;
    }
  }

  /**
   * Opens {@code pkcs11:token=LABEL;object=LABEL?module-path=LIBRARY&pin-source=FILE}.
   *
   * @throws IllegalArgumentException if the token rejects the PIN. Do not retry then, since the
   *     token may lock
   */
  public static Pkcs11Signer open(String uri) throws IOException {
    return open(uri, null);
  }

  static Pkcs11Signer open(String uri, @Nullable Path rejectionFile) throws IOException {
    try {
      return new Pkcs11Signer(Pkcs11Uri.parse(uri), new PinRejection(rejectionFile));
    } catch (RejectedPinException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  @Override
  public Bytes getPublicKey() {
    return publicKey;
  }

  /**
   * @throws UncheckedIOException if the thread is interrupted while the module fails
   */
  @Override
  public synchronized Bytes sign(Bytes message) {
    for (Duration delay = Duration.ZERO; ; delay = RETRY_DELAY) {
      try {
        return signOnce(message, /* isRetry= */ !delay.isZero());
      } catch (IOException e) {
        LOGGER.log(System.Logger.Level.WARNING, "cannot sign with the client key, retrying: " + e);
        try {
          Thread.sleep(delay);
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  private Bytes signOnce(Bytes message, boolean isRetry) throws IOException {
    synchronized (module) {
      if (login != null && !login.session().isOpen()) {
        login = null;
      }
      try {
        if (login == null) {
          login = logIn(publicKey);
        }
        return login.session().signMessage(login.privateKey(), message);
      } catch (IOException e) {
        if (login != null) {
          login.session().close();
          login = null;
        }
        if (isRetry && !(e instanceof RejectedPinException)) {
          // A library may search for tokens only when it is initialized.
          module.reset();
        }
        throw e;
      }
    }
  }

  private Login logIn(@Nullable Bytes expectedKey) throws IOException {
    String pinVersion = PinRejection.readVersion(uri.pinFile());
    if (rejection.isRejected(pinVersion)) {
      throw new RejectedPinException(uri);
    }
    String pin = SmallFiles.readText(uri.pinFile(), "PIN file", MAX_PIN_BYTES).strip();
    Pkcs11Session session = new Pkcs11Session(module, uri.tokenLabel());
    try {
      if (!session.logIn(pin)) {
        rejection.recordRejection(pinVersion);
        throw new RejectedPinException(uri);
      }
      long privateKey = session.findObject(Pkcs11Session.CKO_PRIVATE_KEY, uri.objectLabel());
      Bytes key = expectedKey == null ? readPublicKey(session) : expectedKey;
      if (!new NativeEd25519Scheme()
          .verify(key, TEST_MESSAGE, session.signMessage(privateKey, TEST_MESSAGE))) {
        throw new IOException(
            "the private key \"%s\" does not belong to the Ed25519 key %s"
                .formatted(uri.objectLabel(), key.toHex()));
      }
      return new Login(session, privateKey, key);
    } catch (IOException e) {
      session.close();
      throw e;
    }
  }

  /** Some modules wrap the point in a DER octet string, so the key is its last bytes. */
  private Bytes readPublicKey(Pkcs11Session session) throws IOException {
    Bytes point =
        session.readPoint(session.findObject(Pkcs11Session.CKO_PUBLIC_KEY, uri.objectLabel()));
    int length = Math.min(point.getLength(), Ed25519Scheme.PUBLIC_KEY_BYTES);
    return point.slice(point.getLength() - length, length);
  }
}
