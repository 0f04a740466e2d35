package org.mixvote.transport.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;

/** A response that is compressed once for many requests. Each encoding has an entity tag. */
public final class CompressedDocument {
  /** Matches the coding unless its weight is zero. */
  private static final Pattern GZIP_CODING =
      Pattern.compile("(?i)\\bgzip\\b(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))");

  private final Response plainResponse;
  private final Response compressedResponse;

  public CompressedDocument(Response response) {
    Response variant = response.withHeader("vary", "accept-encoding");
    plainResponse = variant.withEntityTag();
    compressedResponse =
        new Response(
                variant.getStatusCode(), variant.getHeaders(), compressBytes(variant.getBody()))
            .withHeader("content-encoding", "gzip")
            .withEntityTag();
  }

  public Response selectResponse(Request request) {
    return GZIP_CODING.matcher(request.getHeader("accept-encoding").orElse("")).find()
        ? compressedResponse
        : plainResponse;
  }

  /** Compresses {@code bytes} with gzip. */
  public static byte[] compressBytes(byte[] bytes) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream stream = new GZIPOutputStream(compressed)) {
      stream.write(bytes);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return compressed.toByteArray();
  }
}
