import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;

/** Adds a row with a random key of 16 bytes for each byte of an instruction above 127. */
public final class RandomRowsApplication implements ApplicationFactory, Application {
  private static final Table ROWS = new Table(0, "rows", 16);
  private static final OutcomeCode STORED = OutcomeCode.createSuccess(0, "stored");

  @Override
  public Application createApplication(ApplicationConfiguration configuration) {
    return this;
  }

  @Override
  public Schema getSchema() {
    return new Schema(List.of(STORED), List.of(), List.of(ROWS));
  }

  @Override
  public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
    SplittableRandom random = new SplittableRandom(instruction.index());
    for (int count = instruction.payload().remaining() - 127; count > 0; count--) {
      byte[] key = ByteBuffer.allocate(16).putLong(random.nextLong()).putLong(random.nextLong()).array();
      context.getState().putValue(ROWS, key, LongCodec.encodeValue(instruction.index()));
    }
    return STORED;
  }
}
