import type { ENGLISH } from "./english";

export const GERMAN: typeof ENGLISH = {
  service: "Online abstimmen",
  language: "Sprache",
  "navigation.vote": "Abstimmen",
  "navigation.check": "Beleg prüfen",
  "navigation.watch": "Auszählung",
  rehearsal: "Probelauf. Diese Stimmen haben keine Rechtswirkung.",
  electionId: "Kennung der Abstimmung",
  footer: "Ihre Antworten werden auf diesem Gerät verschlüsselt. Ihre Codes verlassen es nie.",
  "footer.office":
    "Die Codes werden ausgegeben von {names}. Das Wahlamt erreichen Sie über den Absender Ihrer Abstimmungsbriefe.",
  helpline: "Hilfe:",
  continue: "Weiter",
  back: "Zurück",
  retry: "Erneut versuchen",
  loading: "Die Server der Abstimmung werden kontaktiert…",
  "error.title": "Es gibt ein Problem",
  "error.unreachable":
    "Dieses Gerät hat keinen Server der Abstimmung erreicht. Prüfen Sie Ihre Verbindung und versuchen Sie es erneut.",
  "error.manifest.id":
    "Die Server beschreiben eine andere Abstimmung als die mit dieser Kennung. Geben Sie keine Codes ein. Wenden Sie sich an das Wahlamt.",
  "error.randomness":
    "Dieser Browser hat keinen sicheren Zufallsgenerator und kann Ihre Stimme nicht geheim halten. Verwenden Sie einen anderen Browser.",
  "error.log.fork":
    "Die Server widersprechen ihren früheren Signaturen. Wenden Sie sich an das Wahlamt.",
  "error.unexpected": "Die Seite konnte diesen Schritt nicht abschließen. Laden Sie sie neu.",
  "error.offline": "Dieses Gerät ist offline. Verbinden Sie es mit dem Internet.",
  "error.interrupted":
    "Der Dienst der Abstimmung ist unterbrochen. Ihre Verbindung funktioniert, und gespeicherte Stimmen sind sicher. Versuchen Sie es in einigen Minuten erneut.",
  "error.link":
    "Dieser Link ist unvollständig. Scannen Sie den QR-Code erneut oder geben Sie die Adresse aus Ihrem Brief ein.",
  "error.part":
    "Dieser Teil der Seite konnte nicht geladen werden. Die Stimmabgabe ist nicht betroffen.",
  "setup.title": "Mit einer Abstimmung verbinden",
  "setup.introduction":
    "Diese Kopie der Seite ist an keine Abstimmung gebunden. Geben Sie die vom Wahlamt veröffentlichten Angaben ein.",
  "setup.idError": "Geben Sie die 64 Zeichen der Kennung ein.",
  "setup.replicas": "Serveradressen",
  "setup.replicasHint": "Alle, getrennt durch Leerzeichen oder Kommas.",
  "setup.replicasError": "Geben Sie bis zu 31 Adressen ein, die mit https:// beginnen.",
  steps: "Schritte",
  "step.codes": "Codes",
  "step.choose": "Auswahl",
  "step.review": "Kontrolle",
  "step.receipt": "Beleg",
  "signIn.title": "Geben Sie Ihre Codes ein",
  "signIn.introduction":
    "Sie stehen in Ihren Abstimmungsbriefen. Großschreibung, Leerzeichen und Bindestriche spielen keine Rolle.",
  "signIn.nextLetter":
    "Sie brauchen auch Code {number}. Scannen Sie jetzt den QR-Code von Brief {number} mit der Kamera-App, oder geben Sie den Code unten ein. Falls Sie ihn schon gescannt haben, kann dieser Browser die Briefe nicht zusammenführen: Geben Sie den Code ein.",
  "signIn.postponed":
    "Die Abstimmungszeiten wurden verschoben. Ihr Brief nennt vielleicht noch das ursprüngliche Ende, {closing}.",
  "signIn.closing": "Die Abstimmung endet am {closing}.",
  "signIn.times": "Die Abstimmung beginnt am {opening} und endet am {closing}.",
  voterNumber: "Stimmrechtsnummer",
  "voterNumber.error": "Geben Sie die Nummer aus Ihrem Brief in Ziffern ein.",
  code: "Code {number}",
  "code.hint": "{count} Buchstaben und Ziffern",
  "code.length": "Dieser Code hat {actual} Zeichen statt {expected}.",
  "code.typo": "Dieser Code enthält einen Tippfehler. Vergleichen Sie ihn mit dem Original.",
  "code.repeated":
    "Sie haben denselben Code zweimal eingegeben. Jeder Brief hat einen eigenen Code.",
  notOnRoll:
    "Diese Nummer steht mit diesen Codes nicht im Stimmregister. Die Codes enthalten keinen Tippfehler; prüfen Sie die Nummer. Falls Sie einen neuen Brief erhalten haben, gelten dessen Codes. Wenden Sie sich sonst an das Wahlamt.",
  pollsNotOpen: "Die Abstimmung hat noch nicht begonnen",
  pollsClosed:
    "Die Abstimmung ist beendet. Mit Ihren Codes sehen Sie weiterhin, ob eine Stimme für Sie gespeichert oder gezählt ist, und erhalten deren Beleg.",
  alreadyVoted:
    "Für diese Codes ist schon eine Stimme gespeichert, und nur eine ist erlaubt. Falls sie nicht von Ihnen stammt, wenden Sie sich an das Wahlamt.",
  "revote.title": "Sie haben bereits abgestimmt",
  "revote.text": "Wenn Sie diese Stimme abgeben, ersetzt sie Ihre frühere. Nur die letzte zählt.",
  "revote.start": "Erneut abstimmen",
  "question.position": "Frage {number} von {count}",
  "question.error": "Wählen Sie eine Antwort oder „Leer“.",
  blank: "Leer",
  "blank.hint": "Teilnehmen, ohne eine Antwort zu wählen",
  "review.title": "Kontrollieren Sie Ihre Stimme",
  "review.introduction": "Ihre Stimme ist verschlüsselt, aber noch nicht gesendet.",
  "review.change": "Ändern",
  "review.cast": "Stimme abgeben",
  "review.replace": "Frühere Stimme ersetzen",
  "review.final": "Nach der Abgabe können Sie Ihre Stimme nicht mehr ändern.",
  "review.reencrypted":
    "Ihre Antworten wurden nach dem Test neu verschlüsselt. Deshalb hat diese Stimme einen neuen Fingerabdruck.",
  fingerprint: "Fingerabdruck der Stimme",
  "challenge.offer": "Freiwillig: dieses Gerät zuerst testen",
  "challenge.explanation":
    "Ein zweites Gerät kann zeigen, was dieses wirklich verschlüsselt hat. Notieren Sie zuerst den Fingerabdruck oben. Eine getestete Stimme wird nie abgegeben: Ihre Antworten werden danach neu verschlüsselt.",
  "challenge.start": "Diese Stimme testen",
  "challenge.title": "Scannen Sie dies mit einem zweiten Gerät",
  "challenge.instructions":
    "Dort müssen Ihre Antworten und der notierte Fingerabdruck erscheinen. Dieser Code verrät diese Antworten; geben Sie ihn nicht weiter.",
  "challenge.notCast": "Diese Stimme wurde nicht abgegeben.",
  "challenge.code": "Testcode",
  "challenge.codeHint":
    "Zum Eintippen wählen Sie auf dem zweiten Gerät „Beleg prüfen“ und dann „Teststimme öffnen“, oder starten Sie „mixvote challenge“.",
  "challenge.finish": "Neu verschlüsseln und weiter",
  "challenge.address": "Das zweite Gerät muss {host} öffnen.",
  "challenge.localCopy":
    "Dieser QR-Code ist kein Link. Öffnen Sie auf dem zweiten Gerät Ihre eigene geprüfte Kopie dieser Seite und fügen Sie den Code dort ein.",
  qrCode: "QR-Code: {name}",
  "qrCode.show": "Als QR-Code anzeigen",
  "opening.title": "Teststimme öffnen",
  "opening.invalid":
    "Dieser Testcode enthält keine gültige Stimme dieser Abstimmung. Stimmen Sie nicht auf dem ersten Gerät ab und melden Sie es dem Wahlamt.",
  "opening.result": "Die Teststimme enthält diese Antworten",
  "opening.advice":
    "Stimmen Antworten und Fingerabdruck überein, geben Sie Ihre Stimme auf dem ersten Gerät ab. Andernfalls verwenden Sie ein anderes Gerät und melden es dem Wahlamt.",
  "opening.otherElection":
    "Dieser Testcode gehört zu einer anderen Abstimmung. Öffnen Sie auf beiden Geräten dieselbe.",
  "sending.title": "Ihre Stimme wird gesendet",
  "sending.text":
    "Lassen Sie diese Seite geöffnet. Sie wartet auf einen Beleg, den {count} Server signiert haben.",
  "unconfirmed.title": "Noch nicht gespeichert, kann aber noch zählen",
  "unconfirmed.text":
    "Es ist kein gültiger Beleg eingetroffen, doch Ihre Stimme kann die Server erreicht haben. Diese Seite sendet dieselbe Stimme weiter. Sie zählt nie doppelt.",
  "unconfirmed.leave":
    "Notieren Sie diesen Fingerabdruck, bevor Sie gehen, und geben Sie Ihre Codes später auf einem beliebigen Gerät ein. Diese Stimme ist gespeichert, wenn Ihre aktuelle Stimme dann denselben Fingerabdruck hat.",
  "unconfirmed.stop": "Nicht weiter senden",
  "unconfirmed.interrupted":
    "Ihre Verbindung funktioniert, doch die Abstimmung ist bei den Servern unterbrochen. Gespeicherte Stimmen sind sicher.",
  "unconfirmed.silent": "Bisher hat kein Server geantwortet.",
  "refused.title": "Diese Stimme wurde nicht gespeichert",
  "refused.text": "Sie zählt nicht. Eine früher gespeicherte Stimme bleibt gültig.",
  "refused.stale":
    "Inzwischen wurde mit Ihren Codes eine andere Stimme gespeichert. Beginnen Sie neu, wenn Sie sie ersetzen möchten.",
  "refused.other":
    "Die Server haben sie abgelehnt ({code}). Wenden Sie sich an das Wahlamt, falls das erneut geschieht.",
  "refused.revoked":
    "Das Wahlamt hat diese Codes gesperrt. Beginnen Sie neu, um Zeitpunkt und Grund zu sehen.",
  restart: "Neu beginnen",
  "receipt.title": "Ihre Stimme ist gespeichert",
  "receipt.signatures":
    "{count} der {total} Server haben den Beleg für genau diese Stimme signiert.",
  "receipt.replaces": "Sie ersetzt Ihre frühere Stimme.",
  "receipt.keep": "Bewahren Sie Ihren Beleg auf",
  "receipt.purpose":
    "Damit prüfen Sie nach der Auszählung, ob Ihre Stimme gezählt wurde. Er zeigt nicht, wie Sie abgestimmt haben.",
  trackingCode: "Prüfcode",
  "receipt.download": "Beleg herunterladen",
  "receipt.print": "Drucken",
  "receipt.finish": "Beenden und vom Gerät löschen",
  "receipt.checking": "Diese Stimme wird geprüft",
  "receipt.changeable":
    "Bis zum Ende der Abstimmung können Sie Ihre Stimme ändern, indem Sie Ihre Codes erneut eingeben.",
  "receipt.copy": "Prüfcode kopieren",
  "receipt.recovery":
    "Falls der Download nicht startet, machen Sie ein Bildschirmfoto. Mit Ihren Codes erhalten Sie diesen Beleg jederzeit erneut.",
  "check.title": "Prüfen Sie Ihren Beleg",
  "check.introduction":
    "Erfahren Sie, ob Ihre Stimme gespeichert, ersetzt oder gezählt ist. Ihre geheimen Codes brauchen Sie dafür nicht.",
  "check.file": "Oder die Belegdatei verwenden",
  "check.submit": "Prüfen",
  "check.severalReceipts":
    "Diese Datei enthält mehrere Belege. Wählen Sie eine Datei mit nur einem Beleg.",
  "check.invalidFile":
    "Diese Datei ist kein Beleg. Wählen Sie die heruntergeladene Textdatei oder geben Sie den Prüfcode ein.",
  "check.absent":
    "Diese Abstimmung enthält keine Stimme mit diesem Prüfcode. Prüfen Sie, ob er von einer anderen Abstimmung oder einem Probelauf stammt. Stammt er von dieser, prüfen Sie auch die Belegdatei und wenden Sie sich an das Wahlamt.",
  "check.otherVoter":
    "Vergleichen Sie die Nummer mit Ihrem Brief: Dieser Beleg gehört zu einer anderen Nummer. Falls die Nummer stimmt und Sie den Beleg beim Abstimmen erhalten haben, melden Sie es dem Wahlamt.",
  "check.saved": "Ihre Stimme ist gespeichert",
  "check.saved.text": "Sie ist Ihre aktuelle Stimme. Prüfen Sie nach der Auszählung erneut.",
  "check.replaced": "Diese Stimme wurde ersetzt",
  "check.replaced.text":
    "Eine spätere Stimme mit Ihren Codes hat sie ersetzt. Falls sie nicht von Ihnen stammt, kennt jemand Ihre Codes: Wenden Sie sich sofort an das Wahlamt.",
  "check.counted": "Ihre Stimme wurde gezählt",
  "check.counted.text": "Sie ist Teil des bestätigten Ergebnisses.",
  "check.notCounted": "Gespeichert, aber nicht ausgezählt",
  "check.notCounted.text":
    "Es gab zu wenige Stimmen, um sie geheim zu halten. Keine wurde entschlüsselt.",
  "check.contradicted": "Die Server widersprechen Ihrem Beleg",
  "check.contradicted.text":
    "Ihr Beleg ist gültig, passt aber nicht zu dem, was die Server jetzt signieren. Das ist nicht Ihr Fehler.",
  "evidence.title": "Was jetzt zu tun ist",
  "evidence.text":
    "Laden Sie die Beweisdatei herunter. Senden Sie sie an das Wahlamt und an eine unabhängige Beobachtungsstelle, und behalten Sie eine Kopie. Sie zeigt Ihre Nummer, aber nicht Ihre Antworten. Sie lässt sich mit diesem Befehl prüfen:",
  "evidence.download": "Beweisdatei herunterladen",
  "verified.title": "Was dieses Gerät geprüft hat",
  "verified.voter": "Die Stimme gehört zur Nummer {number}.",
  "verified.status": "Die obige Auskunft wurde am {time} für diese Prüfung signiert.",
  "verified.limit":
    "Diese Prüfung wiederholt nicht die Auszählung. Das können alle mit einem Audit tun.",
  "check.another": "Weiteren Beleg prüfen",
  "check.removeFile": "Datei entfernen",
  "check.withCodes": "Kein Beleg? Mit Ihren Codes abrufen",
  "check.damagedFile":
    "Dieser Beleg ist unvollständig oder wurde verändert. Verwenden Sie die Originaldatei oder den Prüfcode.",
  "check.otherElection": "Dieser Beleg gehört zu einer anderen Abstimmung.",
  "check.empty": "Geben Sie den Prüfcode ein oder wählen Sie die Belegdatei.",
  "check.cancelled": "Gespeichert, aber die Abstimmung wurde abgebrochen",
  "check.cancelled.text":
    "Keine Stimme wird entschlüsselt oder gezählt. Die Seite zur Auszählung nennt den Grund.",
  "phase.key_ceremony": "Schlüssel werden erzeugt",
  "phase.awaiting_opening": "Warten auf den Beginn",
  "phase.voting": "Die Abstimmung läuft",
  "phase.mixing": "Stimmen werden gemischt",
  "phase.decryption": "Stimmen werden entschlüsselt",
  "phase.finished": "Die Auszählung ist beendet",
  "phase.suspended": "Die Abstimmung ist ausgesetzt",
  "phase.embargoed": "Warten auf den Zeitpunkt der Veröffentlichung",
  "phase.starting": "Die Abstimmung wird eingerichtet",
  "phase.noResult": "Kein Ergebnis",
  "step.setup": "Aufbau",
  "step.voting": "Abgabe",
  "step.mixing": "Mischen",
  "step.decryption": "Zählen",
  result: "Ergebnis",
  "watch.updated": "Stand: {time}. Das sind Angaben der Server; den Beweis liefert ein Audit.",
  "watch.pause": "Aktualisierung anhalten",
  "watch.resume": "Aktualisierung fortsetzen",
  "watch.stale":
    "Bisher haben zu wenige Server einen Stand signiert. Diese Seite fragt weiter nach.",
  "watch.waiting": "Warten auf {names} seit {time}.",
  "watch.paused": "Aktualisierung angehalten",
  "watch.paused.text": "Die Angaben unten können veraltet sein.",
  "watch.disconnected": "Keine Verbindung",
  "watch.unconfirmed": "Der Stand ist nicht bestätigt",
  "watch.others": "{names} und {count} weitere",
  "watch.outdated": "Der Stand ist veraltet",
  "watch.outdated.text":
    "Es ist kein aktueller Stand eingetroffen. Der Dienst ist möglicherweise unterbrochen; gespeicherte Stimmen sind sicher. Diese Seite fragt weiter nach.",
  "next.title": "Wie es weitergeht",
  "next.key_ceremony":
    "Server und Mischer erzeugen den Schlüssel gemeinsam, damit keiner allein entschlüsseln kann. Die Abstimmung beginnt am {opening}.",
  "next.awaiting_opening": "Die Abstimmung beginnt am {opening}.",
  "next.voting": "Die Abstimmung endet am {closing}. Danach werden die Stimmen gemischt.",
  "next.mixing":
    "Ist eine Mischung geprüft oder ihre Zeit abgelaufen, übernimmt der nächste bereite Mischer. Nach dem letzten wird entschlüsselt.",
  "next.decryption":
    "Server und Mischer entschlüsseln die gemischten Stimmen gemeinsam. Danach bestätigen die Server das Ergebnis.",
  "next.detail": "Technische Angaben (englisch)",
  "next.suspended":
    "Wegen eines Ausfalls kurz vor dem Ende ist die Abstimmung ausgesetzt. Gespeicherte Stimmen sind sicher. Sie wird entweder fortgesetzt oder beendet: Sehen Sie in einigen Minuten wieder nach.",
  "next.embargoed":
    "Alle Mischungen sind geprüft. Die Stimmen bleiben verschlüsselt, bis die Sperrfrist für das Ergebnis endet.",
  "next.embargo": "Vor dem {time} wird keine Stimme entschlüsselt.",
  "forecast.result": "Das Ergebnis wird gegen {time} erwartet.",
  "forecast.blocked":
    "Mit den Servern und Mischern, die jetzt in Betrieb sind, kann die Auszählung nicht enden. Gespeicherte Stimmen sind sicher.",
  "forecast.deadline": "Auf {name} wird längstens bis {time} gewartet.",
  "forecast.noDeadline":
    "Für {names} gilt keine Frist: Die Auszählung geht weiter, sobald genügend geantwortet haben.",
  "turnout.title": "Beteiligung",
  "turnout.count": "{count} von {total} Stimmberechtigten",
  "turnout.chart": "Beteiligung im Verlauf: von 0 am {start} auf {count} am {end}",
  "turnout.changes":
    "Ersetzte Codes: {reissued}. Gesperrt für die Stimmabgabe auf Papier: {paper}. Gesperrt mangels Stimmrecht: {ineligible}.",
  "cascade.title": "Mischen",
  "cascade.text":
    "Nach dem Ende mischt jeder Mischer der Reihe nach alle Stimmen und beweist, dass er keine verändert hat. Ein ehrlicher Mischer genügt für das Stimmgeheimnis.",
  "cascade.since": "seit {time}",
  "cascade.none": "Nicht begonnen",
  "cascade.absent": "Noch nicht bereit",
  "cascade.ready": "Bereit",
  "cascade.leased": "Mischt gerade",
  "cascade.under_review": "Wird geprüft",
  "cascade.accepted": "Geprüft",
  "cascade.excluded": "Ausgeschlossen",
  "cascade.voided": "Wird wiederholt: Ein früherer Schritt war ungültig",
  "cascade.expired": "Zeit abgelaufen",
  "cascade.out_of_attempts": "Keine Versuche mehr",
  "cascade.evidence": "Beweis (englisch):",
  "cascade.invalidCommitment": "Die Server haben den Beweis seiner Festlegung abgelehnt.",
  "cascade.progress": "Geprüfte Mischungen: {count} von {total} Mischern.",
  "cascade.invalidShuffle":
    "Die Server haben den Beweis seiner Mischung abgelehnt; sie wird nicht verwendet.",
  "cascade.missed": "Nicht teilgenommen",
  "cascade.replicas":
    "Weil ein Mischer ausgelassen wurde, mischen auch Server, damit das Auslassen das Stimmgeheimnis nicht schwächt.",
  "result.summary": "Gezählte Stimmen: {count}. Davon ungültig: {invalid}.",
  "result.certified": "Bestätigt am {time}. Die Prozentwerte enthalten keine leeren Antworten.",
  "result.leader": "„{choice}“ hat die meisten Stimmen; Vorsprung: {margin}.",
  "result.tie": "Keine Antwort liegt vorn: Es herrscht Gleichstand.",
  "result.download": "Zusammenfassung herunterladen",
  "result.minimum": "Eine Auszählung braucht mindestens {count} Stimmen.",
  "result.summaryOnly":
    "Die Zusammenfassung enthält nur diese Summen. Das Wahlamt veröffentlicht die vollständige Ergebnisdatei, die ein Audit prüfen kann.",
  "result.proven":
    "Dieses Gerät hat geprüft, dass {count} Server diese Summen in das öffentliche Verzeichnis eingetragen haben.",
  "result.unproven":
    "Diese Summen sind signiert, kamen aber ohne ihren Nachweis aus dem öffentlichen Verzeichnis.",
  "audit.title": "Selbst nachprüfen",
  "audit.text": "Nach der Auszählung können alle jeden Beweis prüfen und das Ergebnis nachrechnen.",
  "audit.copy": "Befehl kopieren",
  "audit.program":
    "Beziehen Sie das quelloffene Programm mixvote und die Kennung der Abstimmung vom Wahlamt oder von einem der oben genannten Betreiber, dem Sie vertrauen.",
  "audit.record":
    "Führen Sie den folgenden Befehl aus. Er lädt das öffentliche Verzeichnis herunter, das viele Gigabyte umfassen kann. Ein laufender Server genügt.",
  "audit.success":
    "Stimmt alles, meldet er „The election is verified“ und dieselben Summen wie diese Seite.",
  idle: "Sind Sie noch da? Zum Schutz Ihrer Stimme werden Ihre Codes und Antworten in zwei Minuten gelöscht.",
  "current.saved": "Ihre aktuelle Stimme hat den unten stehenden Fingerabdruck.",
  "current.savedAt": "Ihre aktuelle Stimme wurde am {time} gespeichert.",
  "current.text":
    "Es ist keine spätere Stimme gespeichert. Falls diese nicht von Ihnen stammt, melden Sie es dem Wahlamt.",
  "current.closed": "Die Abstimmung ist beendet. Prüfen Sie nach der Auszählung erneut.",
  "noBallot.title": "Für Ihre Codes ist keine Stimme gespeichert",
  "noBallot.notOpen": "Ihre Codes sind richtig: Bewahren Sie sie auf und kommen Sie später wieder.",
  "noBallot.suspended":
    "Die Abstimmung ist nach einem Ausfall ausgesetzt und wird möglicherweise fortgesetzt. Bewahren Sie Ihre Codes auf und versuchen Sie es in einigen Minuten erneut.",
  "noBallot.closed":
    "Die Abstimmung ist beendet, und niemand hat in Ihrem Namen abgestimmt. Falls Sie einen Beleg haben, prüfen Sie ihn unter „Beleg prüfen“.",
  "noBallot.cancelled":
    "Für Ihre Codes ist keine Stimme gespeichert, und es kann keine mehr abgegeben werden. Die Seite zur Auszählung nennt den Grund.",
  "stopped.title": "Senden beendet, die Stimme kann aber noch zählen",
  "stopped.text": "Sie kann die Server bereits erreicht haben und ist nicht zurückgezogen.",
  "banner.sending": "Ihre Stimme ist noch nicht gespeichert. Diese Seite sendet sie weiter.",
  "banner.ended": "Die Server haben zu Ihrer Stimme geantwortet.",
  "banner.open": "Status anzeigen",
  "banner.earlierSending": "Dieses Gerät sendet noch eine Stimme von einem früheren Besuch.",
  "banner.earlierEnded": "Dieses Gerät sendet eine Stimme von einem früheren Besuch nicht mehr.",
  "banner.earlierAdvice":
    "Falls es Ihre ist, geben Sie Ihre Codes ein, um zu sehen, ob sie gespeichert wurde.",
  "exit.idle": "Diese Seite wurde nach 10 Minuten ohne Eingabe geleert.",
  "exit.reload": "Durch das Neuladen wurden Ihre Codes gelöscht.",
  "exit.otherTab":
    "Dieser Tab wurde geleert, weil die Stimmabgabe in einem anderen Tab weiterging.",
  "exit.left": "Der vorherige Besuch ist beendet, und seine Codes wurden gelöscht.",
  "exit.notCast": "Die hier eingegebenen Antworten wurden nicht abgegeben.",
  "exit.cast": "Geben Sie Ihre Codes ein, um zu sehen, ob eine Stimme für Sie gespeichert ist.",
  "unchecked.title": "Diese Stimme konnte nicht geprüft werden",
  "unchecked.text":
    "Ihr Beleg ist gültig, doch eine spätere Stimme kann sie ersetzt haben. Diese Seite versucht es weiter.",
  "finish.title": "Haben Sie Ihren Beleg gesichert?",
  "finish.text":
    "Beim Beenden wird er von diesem Gerät gelöscht; Ihre Stimme bleibt unberührt. Nur ein aufbewahrter Beleg kann den Verlust einer Stimme beweisen.",
  "finish.cancel": "Zurück zum Beleg",
  "copy.done": "Kopiert",
  "copy.failed": "Kopieren nicht möglich: Text markieren",
  "interrupted.service": "Der Dienst der Abstimmung ist unterbrochen",
  "interrupted.voting": "Die Abstimmung ist unterbrochen",
  "interrupted.voting.text":
    "Die Server können derzeit keine Stimmen speichern. Gespeicherte Stimmen sind sicher. Bewahren Sie Ihre Codes auf und versuchen Sie es in einigen Minuten erneut; das Ende kann verschoben werden.",
  "interrupted.count": "Die Auszählung ist unterbrochen",
  "interrupted.count.text":
    "Gespeicherte Stimmen sind sicher, und Sie müssen nichts tun. Die Auszählung geht weiter, sobald genügend Server wieder laufen.",
  "health.title": "Server und Mischer",
  "health.source": "Ungeprüfte Angaben eines Servers: {source}.",
  "health.alarm":
    "Laut {source} meldet {name} eine fehlgeschlagene Prüfung ({alarm}). Das ist eine Behauptung, kein Beweis.",
  "health.replicas": "{count} von {total} Servern; nötig: {required}",
  "health.mixers": "{count} von {total} Mischern; nötig: {required}",
  "health.spare": "{count} in Reserve",
  "health.missing": "{count} zu wenig",
  "health.working": "In Betrieb",
  "health.roles":
    "Server, auch Replikate genannt, führen das öffentliche Verzeichnis der verschlüsselten Stimmen. Mischer mischen die Stimmen, damit sich keine zurückverfolgen lässt.",
  "health.failure": "Laut {source} seit {time} nicht in Betrieb: {names}.",
  "health.safe": "Gespeicherte Stimmen sind sicher.",
  "health.blocked":
    "Die Auszählung kann erst enden, wenn genügend von ihnen zurück sind. Gespeicherte Stimmen sind sicher.",
  "threshold.voting": "Stimmen speichern",
  "threshold.ceremony": "Schlüssel erzeugen",
  "threshold.shuffle": "Mischen",
  "threshold.decryption": "Entschlüsseln",
  "node.ready": "In Betrieb",
  "node.not_ready": "Nicht bereit",
  "node.unreachable": "Keine Antwort",
  "node.other_election": "Falsche Abstimmung",
  "wait.busy":
    "Die Server sind stark ausgelastet. Lassen Sie diese Seite offen: Sie versucht es weiter.",
  "wait.next": "Nächster Versuch in {seconds} s.",
  "cancelled.title": "Die Abstimmung wurde abgebrochen",
  "cancelled.text":
    "Keine Stimme wird entschlüsselt oder gezählt. Die Betreiber der Server haben dies am {time} festgehalten, mit der Begründung:",
  "revoked.title": "Diese Codes wurden gesperrt",
  "revoked.paper":
    "Am {time} hat das Wahlamt festgehalten, dass Sie auf Papier abstimmen. Sie können nicht online abstimmen, und für Sie ist keine Stimme gespeichert.",
  "revoked.ineligible":
    "Am {time} hat das Wahlamt festgehalten, dass Sie nicht stimmberechtigt sind. Für Sie ist keine Stimme gespeichert.",
  "revoked.receipt":
    "Falls das nicht stimmt, wenden Sie sich sofort an das Wahlamt und bewahren Sie den Beleg der Sperrung auf. {count} der {total} Server haben ihn signiert.",
  "operators.title": "Wer diese Abstimmung betreibt",
  "operators.replicas": "Server",
  "operators.mixers": "Mischer",
};
