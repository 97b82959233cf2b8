package dev.slicerelay.store.blocks;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Compresses byte strings one by one, in the manner of FSST (Boncz, Neumann and Leis, 2020). Each code is one byte, and stands for one
 * of up to 255 symbols of 1 to 8 bytes, or escapes the next byte. Immutable.
 */
final class SymbolTable {
    static final int MAX_SYMBOL_BYTES = Long.BYTES;

    private static final int ESCAPE = 255;
    private static final int HASH_BITS = 10;
    private static final int TRAINING_ROUND_COUNT = 5;

    /** A missing single byte costs two bytes wherever it occurs, so training favors single bytes. */
    private static final int SINGLE_BYTE_WEIGHT = 8;

    private static final int FALLBACK_DIVISOR = 16;

    private final int symbolCount;

    /** By code, the symbol's bytes in little-endian order. */
    private final long[] symbols = new long[ESCAPE + 1];

    private final byte[] lengths = new byte[ESCAPE + 1];

    // Symbols of several bytes are chained by the hash of their first two, longest first. ESCAPE ends a chain.
    private final byte[] firstCodes = new byte[1 << HASH_BITS];
    private final byte[] nextCodes = new byte[ESCAPE + 1];
    private final byte[] singleByteCodes = new byte[1 << Byte.SIZE];

    private record Symbol(long bytes, int length) {
        Symbol append(Symbol next) {
            return length == MAX_SYMBOL_BYTES
                    ? this
                    : new Symbol(
                            bytes | (next.bytes << (length * Byte.SIZE)),
                            Math.min(MAX_SYMBOL_BYTES, length + next.length));
        }
    }

    /** {@code sorted} ascend by length. */
    private SymbolTable(List<Symbol> sorted) {
        symbolCount = sorted.size();
        Arrays.fill(firstCodes, (byte) ESCAPE);
        Arrays.fill(singleByteCodes, (byte) ESCAPE);
        for (int code = 0; code < symbolCount; code++) {
            Symbol symbol = sorted.get(code);
            symbols[code] = symbol.bytes();
            lengths[code] = (byte) symbol.length();
            if (symbol.length() == 1) {
                singleByteCodes[(int) symbol.bytes()] = (byte) code;
            } else {
                nextCodes[code] = firstCodes[hashPrefix(symbol.bytes())];
                firstCodes[hashPrefix(symbol.bytes())] = (byte) code;
            }
        }
    }

    /** Returns a table for values like those of {@code sample}, each of which is followed by 8 bytes of padding. */
    static SymbolTable trainTable(List<byte[]> sample) {
        SymbolTable table = new SymbolTable(List.of());
        for (int round = 1; round <= TRAINING_ROUND_COUNT; round++) {
            table = table.improveTable(sample, round < TRAINING_ROUND_COUNT);
        }
        return table;
    }

    /** Keeps the symbols, and the pairs of adjacent symbols if {@code joinsPairs}, that cover most bytes of the sample. */
    private SymbolTable improveTable(List<byte[]> sample, boolean joinsPairs) {
        Map<Symbol, Integer> gains = new LinkedHashMap<>();
        for (byte[] value : sample) {
            Symbol previous = null;
            int end = value.length - MAX_SYMBOL_BYTES;
            for (int position = 0; position < end; ) {
                long word = (long) PackedLongs.LONG_VIEW.get(value, position);
                int code = findCode(word, end - position);
                Symbol firstByte = new Symbol(word & 0xFF, 1);
                Symbol symbol = code == ESCAPE ? firstByte : new Symbol(symbols[code], lengths[code]);
                gains.merge(symbol, symbol.length() == 1 ? SINGLE_BYTE_WEIGHT : symbol.length(), Integer::sum);
                if (symbol.length() > 1) {
                    gains.merge(firstByte, 1, Integer::sum);
                }
                if (joinsPairs && previous != null) {
                    Symbol pair = previous.append(symbol);
                    gains.merge(pair, pair.length(), Integer::sum);
                }
                previous = symbol;
                position += symbol.length();
            }
        }
        if (!joinsPairs) {
            addFallbacks(gains);
        }
        return new SymbolTable(gains.entrySet().stream()
                .filter(entry -> entry.getValue() > entry.getKey().length())
                .sorted(Map.Entry.<Symbol, Integer>comparingByValue().reversed())
                .limit(ESCAPE)
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingInt(Symbol::length))
                .toList());
    }

    /** Gives a share of each symbol's gain to its prefixes, which later values need if they continue differently, as in a sequence. */
    private static void addFallbacks(Map<Symbol, Integer> gains) {
        new LinkedHashMap<>(gains).forEach((symbol, gain) -> {
            for (int length = 1; length < symbol.length(); length++) {
                Symbol prefix = new Symbol(symbol.bytes() & (-1L >>> (-length * Byte.SIZE)), length);
                gains.merge(prefix, gain * length / (FALLBACK_DIVISOR * symbol.length()), Integer::sum);
            }
        });
    }

    private static int hashPrefix(long word) {
        return (((int) word & 0xFFFF) * 0x9E3779B1) >>> -HASH_BITS;
    }

    /** Returns the code of the longest symbol of at most {@code maxLength} bytes that {@code word} starts with, or the escape. */
    private int findCode(long word, int maxLength) {
        for (int code = firstCodes[hashPrefix(word)] & 0xFF; code != ESCAPE; code = nextCodes[code] & 0xFF) {
            int length = lengths[code];
            if ((word ^ symbols[code]) << (-length * Byte.SIZE) == 0 && length <= maxLength) {
                return code;
            }
        }
        return singleByteCodes[(int) word & 0xFF] & 0xFF;
    }

    /**
     * Encodes the bytes in [start, end) of {@code source}, which has 8 more bytes, and returns the new end of {@code target}. That needs
     * room for twice as many bytes.
     */
    int encodeBytes(byte[] source, int start, int end, byte[] target, int targetOffset) {
        int targetEnd = targetOffset;
        for (int position = start; position < end; ) {
            int code = findCode((long) PackedLongs.LONG_VIEW.get(source, position), end - position);
            target[targetEnd++] = (byte) code;
            if (code == ESCAPE) {
                target[targetEnd++] = source[position++];
            } else {
                position += lengths[code];
            }
        }
        return targetEnd;
    }

    /** Decodes the codes in [start, end), and returns the new end of {@code target}. It may overwrite the 8 bytes after that. */
    int decodeBytes(byte[] source, int start, int end, byte[] target, int targetOffset) {
        int targetEnd = targetOffset;
        for (int position = start; position < end; ) {
            int code = source[position++] & 0xFF;
            if (code == ESCAPE) {
                target[targetEnd++] = source[position++];
            } else {
                PackedLongs.LONG_VIEW.set(target, targetEnd, symbols[code]);
                targetEnd += lengths[code];
            }
        }
        return targetEnd;
    }

    void writeTo(ByteWriter output) {
        output.writeVarint(symbolCount);
        for (int code = 0; code < symbolCount; code++) {
            output.writeVarint(symbols[code]);
            output.writeByte(lengths[code]);
        }
    }

    static SymbolTable readFrom(ByteReader input) {
        return new SymbolTable(input.readList(() -> new Symbol(input.readVarint(), input.readByte())));
    }
}
