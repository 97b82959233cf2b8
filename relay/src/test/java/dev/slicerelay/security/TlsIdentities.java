package dev.slicerelay.security;

/** Gives other packages an identity without a source. */
public final class TlsIdentities {
    private TlsIdentities() {}

    public static TlsIdentity generateIdentity() {
        return TlsIdentity.generate();
    }
}
