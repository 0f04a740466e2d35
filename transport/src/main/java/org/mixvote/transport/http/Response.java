package org.mixvote.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.mixvote.common.Hash;

/** A complete HTTP response. The body is shared, not copied, and must not be modified. */
public final class Response {
  static final String JSON_TYPE = "application/json";

  private final int statusCode;
  private final Map<String, String> headers;
  private final byte[] body;

  /** Creates a response; the names in {@code headers} are in lower case. */
  Response(int statusCode, Map<String, String> headers, byte[] body) {
    this.statusCode = statusCode;
    this.headers = headers;
    this.body = body;
  }

  public static Response of(int statusCode, String contentType, byte[] body) {
    return new Response(statusCode, Map.of("content-type", contentType), body);
  }

  public static Response ofBytes(byte[] body) {
    return of(200, "application/octet-stream", body);
  }

  public static Response ofText(String text) {
    return of(200, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  public static Response ofJson(byte[] body) {
    return of(200, JSON_TYPE, body);
  }

  public static Response ofNoContent() {
    return new Response(204, Map.of(), new byte[0]);
  }

  public Response withHeader(String name, String value) {
    Map<String, String> extendedHeaders = new HashMap<>(headers);
    extendedHeaders.put(name.toLowerCase(Locale.ROOT), value);
    return new Response(statusCode, extendedHeaders, body);
  }

  /** Adds the hash of the body as its entity tag, with which a cache can revalidate its copy. */
  public Response withEntityTag() {
    return withHeader("etag", "\"" + Hash.compute(body).toHex() + "\"");
  }

  public int getStatusCode() {
    return statusCode;
  }

  public byte[] getBody() {
    return body;
  }

  public Optional<String> getHeader(String name) {
    return Optional.ofNullable(headers.get(name.toLowerCase(Locale.ROOT)));
  }

  Map<String, String> getHeaders() {
    return headers;
  }
}
