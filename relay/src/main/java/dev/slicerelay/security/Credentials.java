package dev.slicerelay.security;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the source's security tables.
 *
 * @param bySecretHash each credential under the hash of its secret and, during a rotation, of its next secret
 */
record Credentials(SecuritySettings settings, Map<String, Credential> bySecretHash) {
    record Credential(
            String officeId,
            String secretHash,
            String fingerprint,
            @Nullable String rotationNonce,
            @Nullable String nextSecretHash) {}
}
