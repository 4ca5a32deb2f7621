package example;

import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.client.PreparedSubmission;
import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.Submission;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Saves one transfer, retries it and prints its outcome. Arguments: GENESIS MEMBER CLIENT_KEY. */
public final class SavePayment {
  private SavePayment() {}

  public static void main(String[] arguments) throws IOException {
    Genesis genesis = GenesisFile.read(Path.of(arguments[0]));
    int member = Integer.parseInt(arguments[1]);
    Crypto crypto = Crypto.createNative();
    Signer key =
        crypto.ed25519().createSigner(KeyFile.read(Path.of(arguments[2]), KeyFile.Kind.CLIENT));

    try (ClientContext context = new ClientContext(genesis, crypto, 1)) {
      TierlogClient client = context.newClient(member, key).connect().join();
      Bytes transfer =
          new Transfer(new AccountId(member, 0), new AccountId(0, 0), 100, Bytes.EMPTY).toBytes();

      PreparedSubmission prepared = client.prepare(transfer);
      // A real program stores the token with the payment here, to repeat it after a crash.
      RetryToken token = prepared.getRetryToken();
      Receipt receipt = prepared.send().join();
      Receipt repeated = client.retry(token, transfer).join();

      System.out.printf(
          "%s is %s; its retry has the same index: %b%n",
          receipt.getId(),
          client.getOutcome(receipt.getIndex()).join(),
          repeated.getIndex() == receipt.getIndex());
    }
  }
}
