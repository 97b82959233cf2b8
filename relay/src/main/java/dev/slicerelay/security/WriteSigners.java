package dev.slicerelay.security;

import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.WriteStreams.Signer;
import dev.slicerelay.protocol.Token;
import java.util.List;

/** Decides which tokens may write: those that receive their office's slice. */
final class WriteSigners {
    private WriteSigners() {}

    static List<Signer> listSigners(List<CredentialIndex.Credential> credentials) {
        return credentials.stream()
                .filter(credential -> credential.grant().scope() == Grant.Scope.SLICE
                        && credential.holder().kind() == Token.Kind.OFFICE)
                .flatMap(credential -> credential.token().listAcceptedHashes().stream()
                        .map(hash -> new Signer(credential.grant().device(), hash)))
                .toList();
    }
}
