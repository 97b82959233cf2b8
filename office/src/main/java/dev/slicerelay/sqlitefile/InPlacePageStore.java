package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** Changes pages under their own numbers, in a transaction that holds the write lock. It allocates in ascending order. */
final class InPlacePageStore extends PageStore {
    private final PageTransaction transaction;
    /** No page before this one is free. */
    private int firstFreePageNumber;

    private boolean isFreeListChanged;

    InPlacePageStore(PageTransaction transaction) throws IOException {
        super(transaction);
        this.transaction = transaction;
    }

    PageSource getCommittedVersion() {
        return transaction.getBase();
    }

    @Override
    void storePage(int pageNumber, byte[] content) throws IOException {
        transaction.writePage(pageNumber, content);
    }

    @Override
    int allocatePage() throws IOException {
        int pageNumber = freePages.nextSetBit(firstFreePageNumber);
        if (pageNumber < 0) {
            extendDatabase(pageCount + (pageCount + 1 == lockBytePageNumber ? 2L : 1L));
            pageNumber = pageCount;
        } else {
            isFreeListChanged = true;
        }
        freePages.clear(pageNumber);
        firstFreePageNumber = pageNumber;
        return pageNumber;
    }

    @Override
    void freePage(int pageNumber) throws DatabaseFormatException {
        super.freePage(pageNumber);
        firstFreePageNumber = Math.min(firstFreePageNumber, pageNumber);
        isFreeListChanged = true;
    }

    void commitPages() throws IOException {
        if (adoptedEdit != null) {
            // The edit may have freed an appended page without writing it.
            byte[] zeros = new byte[pageSize];
            int firstAddedPage = transaction.getBase().getPageCount() + 1;
            for (int page = freePages.nextSetBit(firstAddedPage); page >= 0; page = freePages.nextSetBit(page + 1)) {
                transaction.writePage(page, zeros);
            }
        }
        if (isFreeListChanged || adoptedEdit != null) {
            FreeList.writeList(transaction, firstPage, freePages);
        }
        commitHeader(transaction);
    }
}
