package dev.slicerelay.office;

import dev.slicerelay.office.apply.OfficeDatabase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Erases removed values while the office's row is absent: once in each process, and again after each further removal. */
final class ErasureScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(ErasureScheduler.class);

    private final OfficeDatabase database;
    private boolean officeAbsent;
    private boolean erased;
    private long erasedExceptionVersion;

    ErasureScheduler(OfficeDatabase database) {
        this.database = database;
    }

    void onCommit(boolean isOfficeAbsent, long rowCount) {
        officeAbsent = isOfficeAbsent;
        erased &= rowCount == 0;
    }

    boolean isOfficeAbsent() {
        return officeAbsent;
    }

    /** Call it after a delivery, and after a retry, which may remove retained rows. */
    void eraseIfDue() {
        if (officeAbsent && (!erased || erasedExceptionVersion != database.getExceptionVersion())) {
            LOG.info("Erasing removed values, because the office has no row at the source or its token is suspended");
            database.eraseRemovedValues();
            erased = true;
            erasedExceptionVersion = database.getExceptionVersion();
        }
    }
}
