package org.zinnia.tierlog.protocol.crypto;

import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import supranational.blst.BLST_ERROR;
import supranational.blst.P1;
import supranational.blst.P1_Affine;
import supranational.blst.P2;
import supranational.blst.P2_Affine;
import supranational.blst.Pairing;
import supranational.blst.Scalar;
import supranational.blst.SecretKey;

/**
 * BLS12-381 through blst, with signatures in G1, keys in G2 and the proof-of-possession
 * ciphersuite.
 *
 * <p>Parsing checks that a point is on the curve. The subgroup check costs a hundred times more, so
 * it runs once for each key, in {@link #verifyPossession}, and once for each claim's sum, in {@link
 * #verify}.
 *
 * <p>The binding keeps each value in a Java array, so there is no native memory to release. It
 * writes only to the receiver of a mutating call, and this class never mutates a shared value.
 */
public final class BlstScheme implements BlsScheme {
  private static final String SIGNATURE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
  private static final String POSSESSION_TAG = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

  /** Selects hash_to_curve, which the ciphersuite requires, and not encode_to_curve. */
  private static final boolean HASH_TO_CURVE = true;

  /** The compression, infinity and sign flags in the first byte of a point. */
  private static final int FLAG_MASK = 0xe0;

  /** A batch that contains a false claim passes with probability at most 2^-WEIGHT_BITS. */
  private static final int WEIGHT_BITS = 64;

  /** Fewer claims, at 0.4 ms each, are not worth waking a thread. */
  private static final int MIN_PART_CLAIMS = 2;

  static {
    BlstLibrary.loadAndUnlink();
  }

  private final SecureRandom random = new SecureRandom();

  @Override
  public Signer createSigner(Bytes secret) {
    return BlstSigner.derive(secret);
  }

  /**
   * Returns a signer whose signature equals the sum of the signatures of all {@code secrets}, at
   * the cost of one. A benchmark that holds a quorum's keys forms certificates with it.
   */
  public static Signer createAggregateSigner(List<Bytes> secrets) {
    Scalar sum = new Scalar();
    secrets.forEach(secret -> sum.add(BlstSigner.derive(secret).secretKey));
    SecretKey secretKey = new SecretKey();
    secretKey.from_bendian(sum.to_bendian());
    return new BlstSigner(secretKey);
  }

  @Override
  public Bytes provePossession(Bytes secret) {
    BlstSigner signer = BlstSigner.derive(secret);
    return signer.sign(new P2(signer.secretKey).compress(), POSSESSION_TAG);
  }

  @Override
  public boolean verifyPossession(Bytes publicKey, Bytes proof) {
    P2_Affine key = parseKey(publicKey);
    P1_Affine signature = parseSignature(proof);
    // core_verify checks that both points are in their subgroups.
    return key != null
        && signature != null
        && signature.core_verify(key, HASH_TO_CURVE, key.compress(), POSSESSION_TAG)
            == BLST_ERROR.BLST_SUCCESS;
  }

  @Override
  public KeySet createKeySet(List<Bytes> publicKeys) {
    return new BlstKeySet(publicKeys);
  }

  @Override
  public @Nullable Bytes aggregate(List<Bytes> signatures) {
    Checks.checkArgument(!signatures.isEmpty(), "signatures is empty, expected at least one");
    P1 sum = new P1();
    for (Bytes signature : signatures) {
      P1_Affine point = parseSignature(signature);
      if (point == null) {
        return null;
      }
      sum.add(point);
    }
    return Bytes.wrap(sum.serialize());
  }

  /**
   * Verifies all claims with one final exponentiation. Each claim but the first gets an
   * unpredictable weight, so that errors in two signatures cannot cancel. A block waits for this at
   * its leader and at each voter, so many claims are divided among the cores.
   */
  @Override
  public boolean verify(List<Claim> claims) {
    int partCount =
        Math.clamp(claims.size() / MIN_PART_CLAIMS, 1, ForkJoinPool.getCommonPoolParallelism());
    List<Pairing> parts =
        Stream.generate(() -> new Pairing(HASH_TO_CURVE, SIGNATURE_TAG)).limit(partCount).toList();
    if (!IntStream.range(0, partCount)
        .parallel()
        .allMatch(part -> addClaims(parts.get(part), claims, part, partCount))) {
      return false;
    }
    Pairing product = parts.getFirst();
    for (Pairing part : parts.subList(1, partCount)) {
      BLST_ERROR result = product.merge(part);
      Checks.checkState(result == BLST_ERROR.BLST_SUCCESS, "cannot merge two pairings: %s", result);
    }
    return claims.isEmpty() || product.finalverify();
  }

  /** Adds every {@code stride}-th claim to {@code pairing}. Returns false if one is malformed. */
  private boolean addClaims(Pairing pairing, List<Claim> claims, int firstIndex, int stride) {
    for (int index = firstIndex; index < claims.size(); index += stride) {
      Claim claim = claims.get(index);
      P1_Affine signature = parseSignature(claim.signature());
      P2_Affine key = ((BlstKeySet) claim.keys()).sumKeys(claim.signers());
      if (signature == null || key == null) {
        return false;
      }
      byte[] message = claim.message().toArray();
      // Both calls reject a signature outside the subgroup, and keys that sum to infinity.
      BLST_ERROR result =
          index == 0
              ? pairing.aggregate(key, signature, message)
              : pairing.mul_n_aggregate(key, signature, drawWeight(), message);
      if (result != BLST_ERROR.BLST_SUCCESS) {
        return false;
      }
    }
    pairing.commit();
    return true;
  }

  private BigInteger drawWeight() {
    return new BigInteger(WEIGHT_BITS, random).add(BigInteger.ONE);
  }

  private static @Nullable P1_Affine parseSignature(Bytes signature) {
    return parsePoint(signature, SIGNATURE_BYTES, P1_Affine::new);
  }

  private static @Nullable P2_Affine parseKey(Bytes publicKey) {
    return parsePoint(publicKey, PUBLIC_KEY_BYTES, P2_Affine::new);
  }

  /** Returns null unless {@code encoding} is the one uncompressed form of a finite curve point. */
  private static <T> @Nullable T parsePoint(
      Bytes encoding, int expectedLength, Function<byte[], T> parser) {
    if (encoding.getLength() != expectedLength || (encoding.getByte(0) & FLAG_MASK) != 0) {
      return null;
    }
    try {
      return parser.apply(encoding.toArray());
    } catch (RuntimeException _) {
      // The binding reports every malformed point as a plain RuntimeException.
      return null;
    }
  }

  private static final class BlstSigner implements Signer {
    private final SecretKey secretKey;
    private final Bytes publicKey;

    private BlstSigner(SecretKey secretKey) {
      this.secretKey = secretKey;
      publicKey = Bytes.wrap(new P2(secretKey).serialize());
    }

    static BlstSigner derive(Bytes secret) {
      // Given a shorter secret, blst returns the zero key and reports no error.
      Checks.checkRange("secret length", secret.getLength(), SECRET_BYTES, SECRET_BYTES);
      SecretKey secretKey = new SecretKey();
      secretKey.keygen(secret.toArray());
      return new BlstSigner(secretKey);
    }

    @Override
    public Bytes getPublicKey() {
      return publicKey;
    }

    @Override
    public Bytes sign(Bytes message) {
      return sign(message.toArray(), SIGNATURE_TAG);
    }

    Bytes sign(byte[] message, String tag) {
      return Bytes.wrap(new P1().hash_to(message, tag).sign_with(secretKey).serialize());
    }
  }

  /** Parsed keys with their total, so that a quorum costs one addition for each absent signer. */
  private static final class BlstKeySet implements KeySet {
    private final P2_Affine[] keys;
    private final P2 negatedTotal;

    BlstKeySet(List<Bytes> publicKeys) {
      keys = new P2_Affine[publicKeys.size()];
      P2 total = new P2();
      for (int index = 0; index < keys.length; index++) {
        P2_Affine key = parseKey(publicKeys.get(index));
        if (key == null) {
          throw new IllegalArgumentException(
              "BLS public key " + index + " is not a curve point: " + publicKeys.get(index));
        }
        keys[index] = key;
        total.add(key);
      }
      negatedTotal = total.neg();
    }

    /** Returns null if {@code signers} is empty or has an index outside this set. */
    @Nullable P2_Affine sumKeys(BitSet signers) {
      if (signers.isEmpty() || signers.length() > keys.length) {
        return null;
      }
      boolean subtractsAbsent = 2 * signers.cardinality() > keys.length;
      P2 sum = subtractsAbsent ? negatedTotal.dup() : new P2();
      for (int index = 0; index < keys.length; index++) {
        if (signers.get(index) != subtractsAbsent) {
          sum.add(keys[index]);
        }
      }
      return sum.cneg(subtractsAbsent).to_affine();
    }
  }
}
