package org.mixvote.replica.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.transport.http.CompressedDocument;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/**
 * The voting page's bundle: one HTML file, which is the same for every election. A host serves its
 * core, which suffices to cast, and separately each part that the core may load.
 */
public final class VotingPage {
  public static final int MAXIMUM_BYTE_COUNT = 1 << 20;

  private static final Pattern POLICY_ELEMENT =
      Pattern.compile(
          "<meta http-equiv=\"Content-Security-Policy\" content=\"([^\"]+); connect-src [^\";]+\">");
  private static final Pattern HASH_SOURCE = Pattern.compile("'sha256-([^']+)'");
  private static final Pattern INLINE_ELEMENT =
      Pattern.compile("(?s)<(script|style)[^>]*>(.*?)</\\1>");
  private static final Pattern PART_ELEMENT =
      Pattern.compile("(?s)<script data-part=\"([a-z-]+)\">(.*?)</script>");
  private static final int MAXIMUM_REQUEST_COUNT = 4096;
  private static final int MAXIMUM_REQUEST_COUNT_PER_CLIENT = 64;
  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);
  private static final String FILE_NAME = "index.html";
  private static final String COMPLETE_FILE_NAME = "complete.html";
  private static final String PART_DIRECTORY = "parts/";
  private static final String CACHE_CONTROL = "private, no-cache, no-transform";
  private static final String BROTLI_SUFFIX = ".br";

  private record ServedConfiguration(
      List<URI> replicaUrls, CompressedDocument document, String policy) {}

  private final byte[] html;
  private final byte[] core;
  private final Map<String, byte[]> partsByPath = new TreeMap<>();
  private final CompressedDocument document;
  private final Optional<Response> brotliResponse;
  private final String policyWithoutConnectSources;

  private VotingPage(byte[] html, Path brotliFile) {
    Matcher policy = POLICY_ELEMENT.matcher(new String(html, UTF_8));
    if (!policy.find()) {
      throw new MalformedDataException(
          "expected the voting page, with its content security policy");
    }
    verifyInlineElements(new String(html, UTF_8), policy.group(1));
    this.html = html;
    Matcher parts = PART_ELEMENT.matcher(new String(html, UTF_8));
    while (parts.find()) {
      partsByPath.put(PART_DIRECTORY + parts.group(1), parts.group(2).getBytes(UTF_8));
    }
    core = parts.replaceAll("").getBytes(UTF_8);
    document = new CompressedDocument(createResponse(core));
    brotliResponse =
        readBrotliCopy(brotliFile, core)
            .map(
                bytes ->
                    createResponse(bytes)
                        .withHeader("content-encoding", Brotli.CODING)
                        .withHeader("vary", "accept-encoding")
                        .withEntityTag());
    policyWithoutConnectSources = policy.group(1);
  }

  /** Also reads the compressed copy {@code FILE.br}, if it holds the same page's core. */
  public static VotingPage read(Path file) throws IOException {
    return DocumentFiles.readDocument(
        file, MAXIMUM_BYTE_COUNT, html -> new VotingPage(html, getBrotliFile(file)));
  }

  /** Writes the compressed copy, if there is one, beside the copy {@code pageFile} of this page. */
  public void writeBrotliCopy(Path pageFile) throws IOException {
    if (brotliResponse.isPresent()) {
      DurableFiles.writeFile(getBrotliFile(pageFile), brotliResponse.get().getBody());
    }
  }

  public byte[] toBytes() {
    return html.clone();
  }

  public Hash computeHash() {
    return Hash.compute(html);
  }

  /** Returns the hash of what a host serves as the page itself. */
  public Hash computeCoreHash() {
    return Hash.compute(core);
  }

  /** Returns the parts, and the complete page for a local copy, by their path beside the core. */
  public Map<String, byte[]> listOptionalFiles() {
    Map<String, byte[]> files = new TreeMap<>();
    partsByPath.forEach((path, bytes) -> files.put(path, bytes.clone()));
    if (!files.isEmpty()) {
      files.put(COMPLETE_FILE_NAME, toBytes());
    }
    return files;
  }

  /** Returns the files of a static host by name, each with its compressed copies. */
  public Map<String, byte[]> buildFiles(PageConfiguration configuration) {
    Map<String, byte[]> files = listOptionalFiles();
    files.put(FILE_NAME, core.clone());
    files.put(PageConfiguration.FILE_NAME, configuration.toJson());
    Map.copyOf(files)
        .forEach((name, bytes) -> files.put(name + ".gz", CompressedDocument.compressBytes(bytes)));
    brotliResponse.ifPresent(
        response -> files.put(FILE_NAME + BROTLI_SUFFIX, response.getBody().clone()));
    return files;
  }

  /** Serves the page, restricted to {@code replicaUrls}, and the file that names them to it. */
  public void addRoutes(Router router, Manifest manifest, Supplier<List<URI>> replicaUrls) {
    AtomicReference<ServedConfiguration> cache =
        new AtomicReference<>(buildConfiguration(manifest, List.of()));
    Supplier<ServedConfiguration> configuration =
        () -> {
          List<URI> urls = replicaUrls.get();
          return cache.updateAndGet(
              previous ->
                  previous.replicaUrls().equals(urls)
                      ? previous
                      : buildConfiguration(manifest, urls));
        };
    RouteHandler pageHandler =
        request ->
            CompletableFuture.completedFuture(
                brotliResponse
                    .filter(_ -> Brotli.isAccepted(request.getHeader("accept-encoding").orElse("")))
                    .orElseGet(() -> document.selectResponse(request))
                    .withHeader("content-security-policy", configuration.get().policy()));
    // The page judges a status's age by its host's clock.
    RouteHandler configurationHandler =
        request ->
            CompletableFuture.completedFuture(
                configuration
                    .get()
                    .document()
                    .selectResponse(request)
                    .withHeader("date", DATE_FORMAT.format(Instant.now())));
    RequestLimit limit =
        new RequestLimit("voting_page", MAXIMUM_REQUEST_COUNT, MAXIMUM_REQUEST_COUNT_PER_CLIENT);
    router
        .addGet("/", limit, pageHandler)
        .addGet("/index.html", limit, pageHandler)
        .addGet("/election.json", limit, configurationHandler)
        .addGet("/" + COMPLETE_FILE_NAME, limit, createCompletePageHandler())
        .addGet("/" + PART_DIRECTORY + ":name", limit, createPartHandler());
  }

  private RouteHandler createCompletePageHandler() {
    CompressedDocument completePage =
        new CompressedDocument(
            createResponse(html).withHeader("content-disposition", "attachment"));
    return request -> CompletableFuture.completedFuture(completePage.selectResponse(request));
  }

  private RouteHandler createPartHandler() {
    Map<String, CompressedDocument> documents = new TreeMap<>();
    partsByPath.forEach(
        (path, bytes) ->
            documents.put(
                path,
                new CompressedDocument(
                    Response.of(200, "text/plain; charset=utf-8", bytes)
                        .withHeader("cache-control", CACHE_CONTROL))));
    return request -> {
      CompressedDocument part = documents.get(PART_DIRECTORY + request.getPathParameter("name"));
      if (part == null) {
        throw new HttpStatusException(404, "not_found", "the voting page has no part of this name");
      }
      return CompletableFuture.completedFuture(part.selectResponse(request));
    };
  }

  private ServedConfiguration buildConfiguration(Manifest manifest, List<URI> replicaUrls) {
    PageConfiguration configuration = new PageConfiguration(manifest, replicaUrls, List.of());
    return new ServedConfiguration(
        replicaUrls,
        new CompressedDocument(
            Response.ofJson(configuration.toJson()).withHeader("cache-control", "no-store")),
        policyWithoutConnectSources + "; " + configuration.formatPolicy());
  }

  /** Whoever serves the page can read choices, so only the voter's own cache may store it. */
  private static Response createResponse(byte[] body) {
    return Response.of(200, "text/html; charset=utf-8", body)
        .withHeader("cross-origin-opener-policy", "same-origin")
        .withHeader("cache-control", CACHE_CONTROL);
  }

  private static Path getBrotliFile(Path pageFile) {
    return pageFile.resolveSibling(pageFile.getFileName() + BROTLI_SUFFIX);
  }

  /** The copy only saves bandwidth, so one that is absent, damaged or outdated is not used. */
  private static Optional<byte[]> readBrotliCopy(Path file, byte[] html) {
    try (InputStream stream = Files.newInputStream(file)) {
      byte[] bytes = stream.readNBytes(MAXIMUM_BYTE_COUNT);
      return Arrays.equals(Brotli.decodePage(bytes), html) ? Optional.of(bytes) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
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
}
