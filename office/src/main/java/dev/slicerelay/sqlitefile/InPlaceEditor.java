package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.nio.file.Path;

/** Changes b-trees within one {@link PageTransaction}, which holds the write lock throughout. */
public final class InPlaceEditor extends DatabaseEditor {
    private final InPlacePageStore pages;

    /** Reads and checks the database header, the free list and the references between b-tree pages. */
    public InPlaceEditor(PageTransaction transaction) throws IOException {
        this(new InPlacePageStore(transaction));
    }

    private InPlaceEditor(InPlacePageStore pages) throws IOException {
        super(pages);
        this.pages = pages;
    }

    @Override
    public OverlayEdit openOverlay(Path directory) throws IOException {
        return new OverlayEdit(pages, pages.getCommittedVersion(), pages.freePages, pages.pageCount, directory);
    }

    /** Writes the free list and the database header, and commits the transaction. */
    public void commitChanges() throws IOException {
        beginOperation();
        pages.commitPages();
    }
}
