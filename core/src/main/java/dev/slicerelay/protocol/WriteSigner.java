package dev.slicerelay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.protocol.Message.WriteBatch;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs the write batches of one token, and checks them. The key derives from the hash of the token's secret, which the office and
 * the central relays know and no edge does. Thread-safe.
 */
public final class WriteSigner {
    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final byte[] KEY_PURPOSE = "slicerelay write".getBytes(UTF_8);

    private final String officeId;
    private final byte[] key;

    /** {@code secretHash} is the {@link Token#computeDigest} of the token's secret. */
    public WriteSigner(String officeId, String secretHash) {
        this.officeId = officeId;
        key = computeMac(HexFormat.of().parseHex(secretHash), KEY_PURPOSE);
    }

    public static WriteSigner forToken(Token token) {
        return new WriteSigner(token.officeId(), Token.computeDigest(token.getSecretBytes()));
    }

    public WriteBatch signBatch(long streamId, long batchIndex, List<OfficeWrite> writes, Settlement settlement) {
        WriteBatch unsigned = new WriteBatch(streamId, batchIndex, writes, settlement, new byte[0]);
        return new WriteBatch(streamId, batchIndex, writes, settlement, computeSignature(unsigned));
    }

    public boolean hasSigned(WriteBatch batch) {
        return MessageDigest.isEqual(computeSignature(batch), batch.signature());
    }

    private byte[] computeSignature(WriteBatch batch) {
        ByteWriter output = new ByteWriter();
        WriteFormats.writeSignedFields(batch, new FieldWriter(output, Message.VERSION).writeFields(officeId));
        return computeMac(key, output.toByteArray());
    }

    private static byte[] computeMac(byte[] key, byte[] bytes) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(key, MAC_ALGORITHM));
            return mac.doFinal(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
