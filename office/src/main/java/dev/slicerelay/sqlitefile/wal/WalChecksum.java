package dev.slicerelay.sqlitefile.wal;

/** The running checksum of WAL frames, which the wal-index header also uses. */
final class WalChecksum {
    private int first;
    private int second;

    WalChecksum(int first, int second) {
        this.first = first;
        this.second = second;
    }

    int getFirst() {
        return first;
    }

    int getSecond() {
        return second;
    }

    /** Adds 2 + 8n words, which is the size of both kinds of input. The C1 compiler does not unroll loops. */
    void addWords(int[] words) {
        int even = first + words[0] + second;
        int odd = second + words[1] + even;
        for (int index = 2; index < words.length; index += 8) {
            even = even + words[index] + odd;
            odd = odd + words[index + 1] + even;
            even = even + words[index + 2] + odd;
            odd = odd + words[index + 3] + even;
            even = even + words[index + 4] + odd;
            odd = odd + words[index + 5] + even;
            even = even + words[index + 6] + odd;
            odd = odd + words[index + 7] + even;
        }
        first = even;
        second = odd;
    }
}
