package org.mixvote.cli.rehearsal;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.election.testing.TestElection;
import org.mixvote.rehearsal.cluster.JavaCommand;
import org.mixvote.replica.page.VotingPage;
import org.mixvote.transport.VertxFactory;

@EnabledOnOs(OS.LINUX)
class DemoPageServerTest {
  private static final int DESCRIPTOR_LIMIT = 512;

  /** Serves the page in the file {@code arguments[0]} until its standard input ends. */
  static final class PageServer {
    public static void main(String[] arguments) throws IOException {
      System.out.println(
          InteractiveDemo.servePage(
              VertxFactory.createVertx(1),
              VotingPage.read(Path.of(arguments[0])),
              0,
              new TestElection(4, 1, 10).getManifest(),
              List::of));
      var _ = IO.readln();
      System.exit(0);
    }
  }

  @Test
  void servesMoreIdleClientsThanItHasDescriptors(@TempDir Path directory) throws IOException {
    Path page =
        Files.writeString(
            directory.resolve("index.html"),
            "<meta http-equiv=\"Content-Security-Policy\" content=\"default-src 'none'; connect-src *\">");
    List<String> command = new ArrayList<>(List.of("prlimit", "--nofile=" + DESCRIPTOR_LIMIT));
    command.addAll(JavaCommand.buildCommand(List.of("-Xmx256m"), PageServer.class));
    command.add(page.toString());
    Process server =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    List<Socket> sockets = new ArrayList<>();
    try {
      URI url = URI.create(server.inputReader().readLine());
      for (int index = 0; index < DESCRIPTOR_LIMIT; index++) {
        InetAddress source = InetAddress.ofLiteral("127.0.%s.1".formatted(index % 250));
        Socket socket = new Socket(url.getHost(), url.getPort(), source, 0);
        sockets.add(socket);
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
        assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII))
            .as("response on connection %s", index)
            .isEqualTo("HTTP/1.1 200");
      }
    } finally {
      server.destroyForcibly();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
