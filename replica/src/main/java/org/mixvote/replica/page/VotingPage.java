package org.mixvote.replica.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.transport.http.CompressedDocument;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/** The voting page's bundle: one HTML file, which is the same for every election. */
public final class VotingPage {
  public static final int MAXIMUM_BYTE_COUNT = 1 << 20;

  private static final Pattern POLICY_ELEMENT =
      Pattern.compile(
          "<meta http-equiv=\"Content-Security-Policy\" content=\"([^\"]+); connect-src [^\";]+\">");
  private static final Pattern HASH_SOURCE = Pattern.compile("'sha256-([^']+)'");
  private static final Pattern INLINE_ELEMENT =
      Pattern.compile("(?s)<(script|style)[^>]*>(.*?)</\\1>");
  private static final int MAXIMUM_REQUEST_COUNT = 4096;
  private static final int MAXIMUM_REQUEST_COUNT_PER_CLIENT = 64;
  private static final int FORMAT_VERSION = 1;

  private record HostConfiguration(
      int formatVersion, Hash electionId, List<String> replicas, String manifest) {}

  private record ServedConfiguration(List<URI> replicaUrls, CompressedDocument document) {}

  private final byte[] html;
  private final CompressedDocument document;
  private final String policyWithoutConnectSources;

  private VotingPage(byte[] html) {
    Matcher policy = POLICY_ELEMENT.matcher(new String(html, UTF_8));
    if (!policy.find()) {
      throw new MalformedDataException(
          "expected the voting page, with its content security policy");
    }
    verifyInlineElements(new String(html, UTF_8), policy.group(1));
    this.html = html;
    // Whoever serves the page can read choices, so only the voter's own cache may store it.
    document =
        new CompressedDocument(
            Response.of(200, "text/html; charset=utf-8", html)
                .withHeader("cross-origin-opener-policy", "same-origin")
                .withHeader("cache-control", "private, no-cache, no-transform"));
    policyWithoutConnectSources = policy.group(1);
  }

  public static VotingPage read(Path file) throws IOException {
    return DocumentFiles.readDocument(file, MAXIMUM_BYTE_COUNT, VotingPage::new);
  }

  public byte[] toBytes() {
    return html.clone();
  }

  public Hash computeHash() {
    return Hash.compute(html);
  }

  /** Serves the page, restricted to {@code replicaUrls}, and the file that names them to it. */
  public void addRoutes(Router router, Manifest manifest, Supplier<List<URI>> replicaUrls) {
    RouteHandler pageHandler =
        request -> {
          String policy = buildPolicy(replicaUrls.get());
          return CompletableFuture.completedFuture(
              document.selectResponse(request).withHeader("content-security-policy", policy));
        };
    AtomicReference<ServedConfiguration> served =
        new AtomicReference<>(buildConfiguration(manifest, List.of()));
    RouteHandler configurationHandler =
        request -> {
          List<URI> urls = replicaUrls.get();
          ServedConfiguration configuration =
              served.updateAndGet(
                  previous ->
                      previous.replicaUrls().equals(urls)
                          ? previous
                          : buildConfiguration(manifest, urls));
          // The page judges a status's age by its host's clock.
          String date =
              DateTimeFormatter.RFC_1123_DATE_TIME.format(ZonedDateTime.now(ZoneOffset.UTC));
          return CompletableFuture.completedFuture(
              configuration.document().selectResponse(request).withHeader("date", date));
        };
    RequestLimit limit =
        new RequestLimit("voting_page", MAXIMUM_REQUEST_COUNT, MAXIMUM_REQUEST_COUNT_PER_CLIENT);
    router
        .addGet("/", limit, pageHandler)
        .addGet("/index.html", limit, pageHandler)
        .addGet("/election.json", limit, configurationHandler);
  }

  private static ServedConfiguration buildConfiguration(Manifest manifest, List<URI> replicaUrls) {
    HostConfiguration configuration =
        new HostConfiguration(
            FORMAT_VERSION,
            manifest.getElectionId(),
            replicaUrls.stream().map(URI::toString).toList(),
            new String(manifest.toBytes(), UTF_8));
    return new ServedConfiguration(
        replicaUrls,
        new CompressedDocument(
            Response.ofJson(Json.encodePretty(configuration))
                .withHeader("cache-control", "no-store")));
  }

  /** A browser ignores a script or style whose hash is not in {@code policy}. */
  private static void verifyInlineElements(String text, String policy) {
    Set<String> hashes =
        INLINE_ELEMENT
            .matcher(text.replace("\r\n", "\n"))
            .results()
            .map(element -> Hash.compute(element.group(2).getBytes(UTF_8)).toBytes())
            .map(Base64.getEncoder()::encodeToString)
            .collect(Collectors.toSet());
    if (!HASH_SOURCE
        .matcher(policy)
        .results()
        .allMatch(source -> hashes.contains(source.group(1)))) {
      throw new MalformedDataException(
          "the voting page is damaged: a script or style does not match its content security policy; copy the page again");
    }
  }

  private String buildPolicy(List<URI> replicaUrls) {
    String origins =
        replicaUrls.stream()
            .map(url -> url.getScheme() + "://" + url.getRawAuthority())
            .collect(Collectors.joining(" "));
    return "%s; connect-src 'self' %s; frame-ancestors 'none'"
        .formatted(policyWithoutConnectSources, origins);
  }
}
