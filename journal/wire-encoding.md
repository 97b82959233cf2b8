# Fewer bytes for a move

## Problem

On the full fleet, plain TCP needs 2.0 s for a move's 1.8 GB, and 1 Gbit/s needs 16 s. A gainer receives 300,000 prices and 183,000 products.

## Where the bytes were

Chunks of 4,096 generated Finvale rows, one column at a time. The entropy follows from the generator's distributions.

| Bytes for each value | Entropy | Before | After | By |
|---|---|---|---|---|
| `price`: id and list | 0 | 0 | 0 | |
| product id | 2.78 | 2.80 | 2.80 | |
| amount | 1.76 | 1.82 | 1.82 | |
| minimum quantity | 0.40 | 0.66 | 0.45 | dictionary |
| discount | 0.56 | 1.03 | 0.65 | dictionary |
| date | 1.31 | 1.44 | 1.44 | |
| timestamp | 5.86 | 5.99 | 5.99 | |
| **A price** | **12.7** | **13.73** | **13.14** | |
| `product`: id | 0.78 | 0.86 | 0.81 | dictionary of differences |
| kind and brand | 4.64 | 4.77 | 4.77 | |
| sku, such as `QXB-482913` | 4.24 | 5.94 | 4.43 | fields by position |
| name, such as `Brass valve 120 mm` | 2.33 | 6.02 | 2.92 | fields by word |
| weight and timestamp | 7.42 | 7.59 | 7.59 | |
| **A product** | **19.4** | **25.20** | **20.52** | |
| **A gain, in MB** | **7.35** | **8.73** | **7.70** | |

The byte planes were already within 3% of the entropy. **So no encoding can save more than 16%, and this one saves 12%.** A third of what remains is timestamps with random microseconds.

## Options

| Option | Result |
|---|---|
| Bit packing or a range coder for numbers | Not built. It could save 2%, and offices decode under the C1 compiler. |
| A dictionary for up to 256 numbers | Kept: 2.2% of a gain, and it is faster than Zstandard's matches at both ends. |
| A common factor | Kept. Finvale has none, but file times in whole seconds shrink by 46%. |
| A plane for each position of a code | 4.39 bytes for a sku, but a frame for each plane took 67 ns, and decoding a uuid 160 ns. |
| A field for each range of positions with one alphabet | Kept: 4.43 bytes in 52 ns, and a uuid decodes in 64. Sorted codes keep their gain, because a position with runs gets its own field. |
| A dictionary for each word's position | Kept. Words that determine each other then cost their information once for each field, and a test column doubled. Such words now share a field. |
| Remember the best encoding of each column | Not built. Equal rows would no longer give equal chunks, and one office's values would influence another's bytes. |
| Pass the office's version to the encoders | Not built. Offices of 0.3.0 get a chunk decoded and encoded again instead, which is one function, and costs CPU only until they are upgraded. |

Fields are kept if they beat an estimate from the column's first 4 KiB by a tenth, or else a full trial by a twentieth.

## Data that it was not designed for

Debian's package index, the files of a Linux system, and Unicode's character names; the first 32,768 rows of each.

| Size, against before | Columns |
|---|---|
| 15–55% | code points, architectures, sections, file times |
| 74–89% | maintainers, paths, file names, times as text, file modes, character names |
| 93–102% | package names, versions, descriptions, URLs, package files, checksums, sizes, categories |

## What it costs

| ns for each row | Encode: before | After | Decode under C1: before | After |
|---|---|---|---|---|
| Price | 65 | 58 | 50 | 45 |
| Product | 153 | 176 | 80 | 115 |

That is about 5 ms more for an office's gain. Text that ends up plain after a trial takes up to three times as long to encode.
**Wrong guess:** that splitting words would be cheaper than Zstandard. It was 33% dearer for a product, and 15% once no branch depended on a word's length.

## Sharing chunks at an edge

An edge's gainers need nearly the same products, but no two the same, so each chunk is encoded for one office. A common chunk with a mask of the rows to skip would remove four fifths of that
work. It was rejected unbuilt. The skipped rows would cross the wire, so each would have to be proved to be in that office's slice in that version, and a change set does not name the offices that keep a
row. It would add about 6% to the bytes, by calculation. And on the chain, edges were 41–45% idle while the offices' processors were the limit.
