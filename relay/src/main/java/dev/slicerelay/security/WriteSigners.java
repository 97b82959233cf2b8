package dev.slicerelay.security;

import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.WriteStreams.Signer;
import java.util.List;
import java.util.stream.Stream;

/** Decides which tokens may write: those that receive their office's slice. */
final class WriteSigners {
    private WriteSigners() {}

    static List<Signer> listSigners(List<CredentialIndex.Credential> credentials) {
        return credentials.stream()
                .filter(credential -> credential.grant().scope() == Grant.Scope.SLICE)
                .flatMap(credential -> Stream.of(
                                credential.token().hash(), credential.token().nextHash())
                        .flatMap(Stream::ofNullable)
                        .map(hash -> new Signer(credential.grant().device(), hash)))
                .toList();
    }
}
