# TLS: the cipher suite for offices without the C2 compiler

## Problem

Offices run with the C1 compiler only, to keep hundreds on one machine. The JDK's AES, GHASH and ChaCha20 intrinsics exist only in C2, so an office decrypts in plain Java. The first choice, AES-128-GCM, assumed hardware AES and ran at 26 to 35 MiB/s.

## Method

A prototype: a warm Netty server with the relay's TLS settings sends chunk frames over loopback to a new JVM (`-Xmx32m`, serial GC) that reads them with `FrameSocket`. The figures include framing and system calls. They are CPU milliseconds of the whole office process, compilation included, and of the server's event loop. Ranges are over three alternating runs on JDK 25 and a shared 8-core AMD EPYC at a load average near 7, so they are noisy.

| Office | First 8 MiB | Next 8 MiB | Next 64 MiB | 20,000 frames of 1 KiB | Peak resident MiB |
|---|---|---|---|---|---|
| AES-GCM, C1 | 341–466 | 242–342 | 1,819–2,412 | 637–1,010 | 65 |
| **ChaCha20, C1** | **173–232** | 84–121 | 582–776 | 325–417 | **65** |
| AES-GCM, C2 | 441–537 | 221–299 | 792–818 | 327–564 | 79–85 |
| ChaCha20, C2 | 455–564 | 147–179 | 330–538 | 366–509 | 79–82 |
| AES-GCM, C2 early and for `com.sun.crypto.provider` only | 366–675 | 54–401 | 309–327 | 380–525 | 78–83 |
| ChaCha20, the same | 351–461 | 90–124 | 452–527 | 465–653 | 75–88 |

| Relay (C2) | 64 MiB | 20,000 frames of 1 KiB, each flushed |
|---|---|---|
| AES-GCM | 50–58 | 82–91 |
| ChaCha20 | 77–93 | 123–141 |

With C1, an office's first handshake costs 155–195 ms, and later ones 12–29 ms.

## Decision

ChaCha20-Poly1305. It costs an office about 10 ms for each MiB instead of 33, and a relay 1.4 ms instead of 0.8. Enabling C2, even for the cipher alone, costs 10 to 23 MiB for each office and more CPU than it saves over the first tens of MiB.

A native TLS provider should bring the office close to the relay's cost, at the price of another native library for each platform. [gainer-profile.md](gainer-profile.md) measures two, and [apply-strategies.md](apply-strategies.md) adopts one.

## What failed

The first version changed the suite in the client only. Netty's default list has no ChaCha20 suite, so every handshake failed. Both ends now use one constant, and the transport tests connect the real client to the real server.

## AES for offices with the native provider

ChaCha20-Poly1305 was 12% of the relays' samples during the fleet's first load. With AVX2 and no AVX-512, the JDK encrypts 16 KiB records at 2.3 to
2.7 ms for each MiB with it, and at 0.3 to 0.4 ms with AES-128-GCM (three alternating runs of 512 MiB, after one for warm-up). The relay now accepts both
and follows the client's order. The native provider lists AES first if the processor has the instructions, in offices of 0.3.0 too. Other clients offer only ChaCha20.
