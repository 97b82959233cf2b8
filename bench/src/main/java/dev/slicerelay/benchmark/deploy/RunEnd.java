package dev.slicerelay.benchmark.deploy;

import java.util.Set;

/** What the office machines need to know once the load has ended and every office is current. */
public record RunEnd(Set<Integer> officesToVerify) {}
