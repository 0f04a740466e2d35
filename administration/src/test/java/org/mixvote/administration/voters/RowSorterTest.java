package org.mixvote.administration.voters;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowSorterTest {
  @TempDir private Path directory;

  @Test
  void repeatedHeadersDoNotFillTheSample() throws IOException {
    String header = "Street,City,House number,Name,ZIP,State,Voter ID\n";
    String rows =
        IntStream.range(0, 1000)
            .mapToObj("Oak St,Springfield,1%1$s,Ann Lee,62701,IL,%1$s\n"::formatted)
            .collect(Collectors.joining());

    assertThat(ImportedList.importText(directory, header + rows + header.repeat(1000)).envelopes())
        .hasSize(1000)
        .allMatch(envelope -> envelope.endsWith("IL 62701"));
  }
}
