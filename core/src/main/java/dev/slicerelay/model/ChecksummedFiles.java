package dev.slicerelay.model;

import dev.slicerelay.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Small private files that hold a format version, a body and the body's checksum. */
public final class ChecksummedFiles {
    private ChecksummedFiles() {}

    /** Returns the body, and throws {@link MalformedDataException} if the file is damaged or has another version. */
    public static byte[] readFile(Path file, int expectedVersion) throws IOException {
        return readFile(file, expectedVersion, expectedVersion);
    }

    public static byte[] readFile(Path file, int minVersion, int maxVersion) throws IOException {
        ByteReader input = new ByteReader(Files.readAllBytes(file));
        long version = input.readVarint();
        byte[] body = input.readBytes();
        if (version < minVersion
                || version > maxVersion
                || input.readSigned() != FileOperations.computeChecksum(body, body.length)) {
            throw new MalformedDataException("wrong checksum, or unknown format version " + version);
        }
        return body;
    }

    public static void writeFile(Path file, int version, byte[] body) throws IOException {
        ByteWriter output = new ByteWriter();
        output.writeVarint(version);
        output.writeBytes(body);
        output.writeSigned(FileOperations.computeChecksum(body, body.length));
        FileOperations.replacePrivateFile(file, output.toByteArray());
    }
}
