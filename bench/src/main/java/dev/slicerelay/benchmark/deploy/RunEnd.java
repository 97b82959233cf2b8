package dev.slicerelay.benchmark.deploy;

import java.util.Set;

/**
 * What the office machines need to know once the load has ended and every office is current.
 *
 * @param floorListId the list of the move whose floor is measured, or 0 for none
 */
public record RunEnd(Set<Integer> officesToVerify, int floorListId) {}
