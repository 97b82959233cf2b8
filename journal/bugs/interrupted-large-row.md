# A large row never arrived over a link that broke sooner

**Found by** a developer (a model), while fixing [the stall timeout](large-row-stall-timeout.md).

**Cause.** A transfer resumed at a chunk, and a row is one chunk. Each connection sent it from its start.

**Fix.** The office keeps the received part, and sends its length and hash before Hello. The relay's link omits those bytes from the chunk that starts with them. A longer part counts as progress for the 10 minutes after which a relay abandons a transfer.

An offset in Hello was rejected. It needs a new protocol version, and a resumed chunk is encoded again without the rows that have changed, so an offset alone proves nothing. Splitting rows into small chunks would change every reader of chunks.

**Cost.** Two optional messages in protocol 4. A relay of 0.2.0 rejects one connection of an office that sends them. Each side hashes the part once for each connection.

**Test.** `UnreliableLinkTest`.

A live delivery of few rows had no transfer id, whatever its size, so it never resumed either. It now gets one if it exceeds one turn of encoding.
