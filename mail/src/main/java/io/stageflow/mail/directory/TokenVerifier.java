package io.stageflow.mail.directory;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks OAuth access tokens, as signed JWTs, against the keys that their issuer publishes. Thread-safe. */
public final class TokenVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(TokenVerifier.class);
    private static final int FETCH_TIMEOUT_MILLIS = 5_000;
    private static final int MAX_KEY_SET_BYTES = 1 << 20;

    /** While the issuer does not answer, its last keys stay valid for this time. */
    private static final Duration OUTAGE_TOLERANCE = Duration.ofHours(1);

    /** {@code userClaim} names the claim with the login name. An empty {@code scope} requires none. */
    public record Options(URL keySetUrl, String issuer, String audience, String userClaim, String scope) {}

    /** {@code expiry} includes the tolerance for the difference of the clocks. */
    public record Token(String userName, Instant expiry) {}

    private final Options options;
    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

    public TokenVerifier(Options options) {
        this.options = options;
        Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
        algorithms.addAll(List.of(JWSAlgorithm.ES256, JWSAlgorithm.ES384, JWSAlgorithm.ES512));
        processor.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), new JOSEObjectType("application/at+jwt"), null));
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(
                algorithms,
                JWKSourceBuilder.<SecurityContext>create(options.keySetUrl(), TokenVerifier::fetchKeySet)
                        .refreshAheadCache(false)
                        .outageTolerant(OUTAGE_TOLERANCE.toMillis())
                        .build()));
        processor.setJWTClaimsSetVerifier(new DefaultJWTClaimsVerifier<>(
                options.audience(),
                new JWTClaimsSet.Builder().issuer(options.issuer()).build(),
                Set.of("exp")));
    }

    /** The library's retriever has a timeout per read only, and logins wait for the whole response. */
    private static Resource fetchKeySet(URL url) throws IOException {
        HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NORMAL)
                .build();
        try {
            HttpResponse<String> response = client.sendAsync(
                            HttpRequest.newBuilder(URI.create(url.toString())).build(),
                            BodyHandlers.limiting(BodyHandlers.ofString(), MAX_KEY_SET_BYTES))
                    .orTimeout(FETCH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
            if (response.statusCode() != 200) {
                throw new IOException("the response has statusCode=" + response.statusCode());
            }
            return new Resource(response.body(), null);
        } catch (CompletionException failure) {
            throw new IOException(failure.getCause());
        } finally {
            client.shutdownNow();
        }
    }

    /**
     * Returns nothing if the token is invalid. Blocks while it fetches keys.
     *
     * @throws UnavailableException if the keys cannot be fetched
     */
    public Optional<Token> verifyToken(String encoded) {
        try {
            JWTClaimsSet claims = processor.process(encoded, null);
            String userName = claims.getStringClaim(options.userClaim());
            if (userName == null || claims.getExpirationTime() == null || !hasScope(claims)) {
                throw new BadJOSEException("the token lacks its expiry, the user's claim or the scope");
            }
            if (options.userClaim().equals("email")
                    && String.valueOf(claims.getClaim("email_verified")).equals("false")) {
                throw new BadJOSEException("the issuer has not verified the address");
            }
            return Optional.of(new Token(
                    userName,
                    claims.getExpirationTime()
                            .toInstant()
                            .plusSeconds(DefaultJWTClaimsVerifier.DEFAULT_MAX_CLOCK_SKEW_SECONDS)));
        } catch (KeySourceException failure) {
            LOGGER.warn("Cannot fetch the keys at oauth.jwks_url: {}", failure.toString());
            throw new UnavailableException("the keys of the token's issuer are unavailable");
        } catch (ParseException | BadJOSEException | JOSEException | RuntimeException failure) {
            // The message can quote the client's header fields.
            LOGGER.info(
                    "A token was refused: {}",
                    Objects.toString(failure.getMessage())
                            .replaceAll("(?s)^(.{200}).+", "$1")
                            .replaceAll("\\p{Cntrl}", "?"));
            return Optional.empty();
        }
    }

    /** RFC 9068 has a string in {@code scope}. Some issuers use {@code scp}, or an array. */
    private boolean hasScope(JWTClaimsSet claims) {
        Object scopes = claims.getClaims().getOrDefault("scope", claims.getClaim("scp"));
        return options.scope().isEmpty()
                || (scopes instanceof String text && List.of(text.split(" ")).contains(options.scope()))
                || (scopes instanceof List<?> names && names.contains(options.scope()));
    }
}
