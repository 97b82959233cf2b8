package dev.slicerelay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * A token and what it is for, without its secret. An edge's certificate states this.
 *
 * @param tokenKey the key of the token in the control log
 * @param subject see {@link Token#officeId}
 * @param regionId a hash of the region's value, or empty unless the token is for a region's edge
 */
public record TokenHolder(String tokenKey, Token.Kind kind, String subject, String regionId) {
    private static final String SCHEME = "slicerelay";
    private static final int FIELD_COUNT = 4;

    /** The type of a subject alternative name, in RFC 5280. */
    private static final Integer URI_NAME_TYPE = 6;

    /** Reads the URI of {@link #formatUri} from the alternative names of {@code certificate}. */
    static TokenHolder fromCertificate(X509Certificate certificate) throws CertificateException {
        for (List<?> name : requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of())) {
            String[] fields = name.get(1).toString().split(":", -1);
            if (name.getFirst().equals(URI_NAME_TYPE) && fields.length == FIELD_COUNT && fields[0].equals(SCHEME)) {
                return new TokenHolder(
                        fields[1],
                        fields[2].isEmpty() ? Token.Kind.OFFICE_EDGE : Token.Kind.REGION_EDGE,
                        URLDecoder.decode(fields[3], UTF_8),
                        fields[2]);
            }
        }
        throw new CertificateException("the edge's certificate names no scope");
    }

    public String formatUri() {
        return String.join(":", SCHEME, tokenKey, regionId, URLEncoder.encode(subject, UTF_8));
    }

    /** Returns whether the edge may serve office {@code officeId}, whose region has {@code officeRegionId}. */
    public boolean includesOffice(String officeId, String officeRegionId) {
        return kind == Token.Kind.REGION_EDGE ? regionId.equals(officeRegionId) : subject.equals(officeId);
    }

    /** Returns a name such as {@code region 3} or {@code office 7}. */
    @Override
    public String toString() {
        return kind.describeScope(subject);
    }
}
