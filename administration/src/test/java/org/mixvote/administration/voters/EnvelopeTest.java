package org.mixvote.administration.voters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row gives the right envelope, or a finding. */
class EnvelopeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      Address;Mailing address                          | 1 Elm St;SAME                        | 1 Elm St |
      Address;Mailing address                          | 1 Elm St;(same as residence)         | 1 Elm St |
      Adresse;Zustelladresse                           | Weg 1;wie oben                       | Weg 1 |
      Address;Mailing address                          | 1 Elm St;ann@example.org             | 1 Elm St |
      Address;Mailing address                          | 1 Elm St;zelfde adres                | 1 Elm St | is incomplete
      Address;Mailing address                          | 1 Elm St;0                           | 1 Elm St | is incomplete
      Address;Mailing address                          | 1 Elm St;Apt. 4B, 2nd floor          | 1 Elm St | is incomplete
      Address;Mailing address;Mailing city             | 1 Elm St;c/o Bob Roy;Dover           | 1 Elm St | is incomplete
      Address;Mailing address;Mailing city             | 1 Elm St;;Dover                      | 1 Elm St | is incomplete
      Address;Mail add 1;Mail add 2;Mail city          | 1 Elm St;;Apt 4;Dover                | 1 Elm St | is incomplete
      Address;Mailing address;Mailing city             | 1 Elm St;Rose Cottage;Dover          | Rose Cottage/Dover | has no house number
      Address;City;Mailing address                     | 1 Elm St;Exton;PO Box 12             | PO Box 12 | has no postal code or city
      Address;City;Mailing address                     | 1 Elm St;Exton;7 Oak St Bend OR 97701 | 7 Oak St Bend OR 97701 |
      Address;Mail Address;Mail Address 2;Mail City    | 1 Elm St;70 Oak Ave;Apt 4;Dover      | 70 Oak Ave/Apt 4/Dover |
      Address;MAILADD1;MAILADD2                        | 1 Elm St;70 Oak Ave;Dover DE 19901   | 70 Oak Ave/Dover DE 19901 |
      Address;Mail address                             | 1 Elm St;ann@example.org             | 1 Elm St |
      Address;Mail address                             | 1 Elm St;70 Oak Ave                  | 1 Elm St | may be a part of the address
      Street;City;Mailing street;Mailing city          | Weg 1;Sion;c/o Bob Roy;Bern          | Weg 1/Sion | is incomplete
      Address;Mailing address                          | 1 Elm St;Same as above, Apt PH2 West | 1 Elm St | is incomplete
      Address;City;Mailing address                     | 1 Elm St;Exton;PO Box 12, Suite 4    | PO Box 12, Suite 4 | has no postal code or city
      Street;City                                      | See Street;Ryde                      | See Street/Ryde |
      Address;Address 2;City;State;Zip                 | c/o Roy;19341 Exton Road;Exton;PA;19341 | c/o Roy/19341 Exton Road/Exton PA 19341 |
      Address;ADD1                                     | 1 Elm St;x1                          | 1 Elm St |
      Address;Apartment                                | 1 Elm St;4                           | 1 Elm St | may be a part of the address
      Address;City                                     | Apt 4;Exton                          | Apt 4/Exton | has no street
      House number;Street;City;Address 2;Country       | 12;Elm St;Bend;#12;US                     | #12/12 Elm St/Bend/US |
      House number;Street;City;Address 2;Country       | 12;Elm St;Bend;12;US                      | 12/12 Elm St/Bend/US |
      House number;Street;City;Address 2;Country       | 12;Elm St;Bend;1-2;US                     | 1-2/12 Elm St/Bend/US |
      House number;Address;Country                     | 12;12 Elm St;US                      | 12 Elm St/US |
      House number;Address;Country                     | 12;County Road 12;US                 | 12 County Road 12/US | printed twice
      House number;Address;Country                     | 12;Elm St Apt 12;US                  | 12 Elm St Apt 12/US | printed twice
      House number;Address;Address 2                   | 4;c/o Bob Roy;Talweg                 | c/o Bob Roy/Talweg 4 |
      House number;Address                             | 04-Mar;Talweg                        | Talweg 04-Mar | looks like a date
      Address;City;State;Zip                           | 19341 Exton Road;Exton;PA;19341      | 19341 Exton Road/Exton PA 19341 |
      Address;Address 2;PLZ;Ort                        | Weg 1;#3011;3011;Bern                | Weg 1/#3011/3011 Bern |
      Address;Address 2                                | 1 Elm St;#REAR                       | 1 Elm St/#REAR |
      Street;House number;City                         | Gracht;12²;Delft                     | Gracht 12²/Delft |
      Street;House number;City                         | Weg 1;1;Sion                         | Weg 1 1/Sion | printed twice
      Address;Zip;City;Country                         | Via Cavour 5;184;Roma;IT             | Via Cavour 5/00184 Roma/IT | too short
      Address;Zip;City;Country                         | Gøta 1;100;Tórshavn;DK               | Gøta 1/100 Tórshavn/DK |
      Address;Zip;City;Country                         | 3 Elm St;800;Darwin;AU               | 3 Elm St/Darwin 0800/AU | too short
      Address;Zip;City;Country                         | 9 Elm St;9011234;San Juan;US         | 9 Elm St/San Juan 00901-1234/US | too short
      """)
  void printsTheAddress(String header, String cells, String expectedAddress, String expectedWarning)
      throws IOException {
    ImportedList list =
        ImportedList.importText(directory, "id;name;%s\n1;Ann;%s".formatted(header, cells));

    assertThat(list.envelopes()).containsExactly("Ann/" + expectedAddress);
    if (expectedWarning == null) {
      assertThat(list.getFindings()).isEmpty();
    } else {
      assertThat(list.getFindings())
          .singleElement()
          .asString()
          .contains("warning", expectedWarning);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Full name;First name, Dr. Ann Lee;Ann, Dr. Ann Lee, 0",
    "Full name;Surname, Ann Lee;Lee, Ann Lee, 0",
    "Full name;First name, Bob Ray;Robert, Robert Bob Ray, 1",
    "Name;Surname, Ann Lee;Lee, Ann Lee Lee, 1",
    "Name;Surname, Lee;Lee, Lee Lee, 0"
  })
  void repeatsAPartOfANameOnlyWithAWarning(
      String header, String cells, String expectedName, int expectedWarningCount)
      throws IOException {
    ImportedList list =
        ImportedList.importText(directory, "id;%s;address\n1;%s;Way 1".formatted(header, cells));

    assertThat(list.envelopes()).containsExactly(expectedName + "/Way 1");
    assertThat(list.getFindings()).hasSize(expectedWarningCount);
  }

  @Test
  void keepsAFirstNameWithWhichTheSurnameStarts() throws IOException {
    assertThat(
            ImportedList.importText(
                    directory, "id;Prénom;Nom;Adresse\n1;Martin;Martin Roy;Sion\n2;Ann;Lee;Sion")
                .envelopes())
        .containsExactly("Ann Lee/Sion", "Martin Martin Roy/Sion");
    assertThat(
            ImportedList.importText(
                    directory,
                    "id;First name;Name;Address\n1;Martin;Martin Roy;Sion\n2;Ann;Ann Lee;Sion")
                .envelopes())
        .containsExactly("Ann Lee/Sion", "Martin Roy/Sion");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Weiß", "Émile", "Özil", "Michał", "Dvořák", "Ștefan", "Nguyễn", "O’Neil", "Niccolò",
        "Bertà", "Иван", "Νίκος", "ليلى", "王", "김"
      })
  void rejectsUtf8ThatWasReadInAnotherCharset(String name) throws IOException {
    for (String charset : List.of("windows-1252", "ISO-8859-1", "windows-1250")) {
      String damagedName = new String(name.getBytes(UTF_8), Charset.forName(charset));
      ImportedList list =
          ImportedList.importText(
              directory, "id;name;address\n1;%s;Way 1\n2;%s;Way 2".formatted(name, damagedName));

      assertThat(list.ids()).as(damagedName).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOSÉ’S",
        "Weiß–Müller",
        "SÃO JOÃO",
        "IRMÃ MARIA",
        "UMEÅ–VASA",
        "PĂŞUNE",
        "PÄŤ",
        "ÚŽICE",
        "Růžička",
        "Kříž",
        "Hämäläinen",
        "Þórður",
        "Çığır",
        "Żółć",
        "Éž",
        "„Groß“",
        "Đặng Thị Ước",
        "Smith&Co",
        "Měšťan",
        "Píšť",
        "MĚŠŤAN",
        "CĂMĂŞĂ",
        "Pavlidenko",
        "DECEDENO",
        "Ann Decede",
        "Ed Diederich"
      })
  void acceptsRealText(String text) throws IOException {
    assertThat(
            ImportedList.importText(directory, "id;name;address\n1;%1$s;%1$s 1".formatted(text))
                .envelopes())
        .containsExactly("%1$s/%1$s 1".formatted(text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#N/D",
        "#¡REF!",
        "#¿NOMBRE?",
        "#ЗНАЧ!",
        "#Н/Д",
        "#YOK",
        "#GETTING_DATA",
        "#Error",
        "Err:502",
        "Fehler:502",
        "0",
        "Same as above",
        "M&#252;ller 1",
        "M├╝hle 1"
      })
  void rejectsAnAddressThatIsNone(String address) throws IOException {
    assertThat(
            ImportedList.importText(directory, "id,name,address\n1,Ann," + address)
                .summary()
                .rejectedCount())
        .isOne();
  }

  @Test
  void namesAnHtmlEntity() throws IOException {
    assertThat(
            ImportedList.importText(directory, "id,name,address\n1,Ann&nbsp;Lee,Way 1")
                .getFindings())
        .singleElement()
        .asString()
        .contains("has an HTML entity");
  }
}
