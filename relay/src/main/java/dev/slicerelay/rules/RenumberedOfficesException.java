package dev.slicerelay.rules;

import java.util.List;

/** The values of the offices table suggest that a migration has given the ids of some tokens to other rows. */
public final class RenumberedOfficesException extends RulesException {
    private final String[] officeIds;

    RenumberedOfficesException(int line, String message, List<String> officeIds) {
        super(line, message);
        this.officeIds = officeIds.toArray(String[]::new);
    }

    public List<String> getOfficeIds() {
        return List.of(officeIds);
    }
}
