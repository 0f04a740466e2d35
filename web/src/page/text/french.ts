import type { ENGLISH } from "./english";

export const FRENCH: typeof ENGLISH = {
  service: "Vote en ligne",
  language: "Langue",
  "navigation.vote": "Voter",
  "navigation.check": "Vérifier un reçu",
  "navigation.watch": "Dépouillement",
  rehearsal: "Répétition. Ces bulletins n’ont aucun effet juridique.",
  electionId: "Identifiant du scrutin",
  footer: "Vos réponses sont chiffrées sur cet appareil. Vos codes ne le quittent jamais.",
  "footer.office":
    "Les codes de vote sont émis par {names}. Pour joindre le bureau électoral, contactez l’expéditeur de vos lettres de vote.",
  helpline: "Aide :",
  continue: "Continuer",
  back: "Retour",
  retry: "Réessayer",
  loading: "Connexion aux serveurs du scrutin…",
  "error.title": "Un problème est survenu",
  "error.unreachable":
    "Cet appareil n’a pu joindre aucun serveur du scrutin. Vérifiez votre connexion et réessayez.",
  "error.manifest.id":
    "Les serveurs décrivent un autre scrutin que celui qui porte cet identifiant. Ne saisissez pas vos codes. Contactez le bureau électoral.",
  "error.randomness":
    "Ce navigateur n’a pas de générateur aléatoire sûr et ne peut pas garder votre vote secret. Utilisez un autre navigateur.",
  "error.log.fork":
    "Les serveurs contredisent ce qu’ils ont signé auparavant. Contactez le bureau électoral.",
  "error.unexpected": "La page n’a pas pu terminer cette étape. Rechargez-la et réessayez.",
  "error.offline": "Cet appareil est hors ligne. Connectez-le à Internet.",
  "error.interrupted":
    "Le service du scrutin est interrompu. Votre connexion fonctionne et les bulletins enregistrés sont en sécurité. Réessayez dans quelques minutes.",
  "error.link":
    "Ce lien est incomplet. Scannez à nouveau le code QR ou saisissez l’adresse figurant sur votre lettre.",
  "error.part": "Cette partie de la page n’a pas pu être chargée. Le vote n’est pas affecté.",
  "setup.title": "Se connecter à un scrutin",
  "setup.introduction":
    "Cette copie de la page n’est liée à aucun scrutin. Saisissez les informations publiées par le bureau électoral.",
  "setup.idError": "Saisissez les 64 caractères de l’identifiant.",
  "setup.replicas": "Adresses des serveurs",
  "setup.replicasHint": "Toutes, séparées par des espaces ou des virgules.",
  "setup.replicasError": "Saisissez jusqu’à 31 adresses commençant par https://.",
  steps: "Étapes",
  "step.codes": "Codes",
  "step.choose": "Choix",
  "step.review": "Relecture",
  "step.receipt": "Reçu",
  "signIn.title": "Saisissez vos codes de vote",
  "signIn.introduction":
    "Ils figurent sur vos lettres de vote. Les majuscules, espaces et tirets sont sans importance.",
  "signIn.nextLetter":
    "Il vous faut aussi le code {number}. Scannez maintenant le code QR de la lettre {number} avec l’appareil photo, ou saisissez son code ci-dessous. Si vous l’avez déjà scanné, ce navigateur ne peut pas réunir les lettres : saisissez le code.",
  "signIn.postponed":
    "Les horaires du vote ont été reportés. Votre lettre indique peut-être encore la clôture initiale, le {closing}.",
  "signIn.closing": "Le vote ferme le {closing}.",
  "signIn.times": "Le vote ouvre le {opening} et ferme le {closing}.",
  voterNumber: "Numéro d’électeur",
  "voterNumber.error": "Saisissez en chiffres le numéro figurant sur votre lettre.",
  code: "Code {number}",
  "code.hint": "{count} lettres et chiffres",
  "code.length": "Ce code compte {actual} caractères au lieu de {expected}.",
  "code.typo": "Ce code contient une faute de frappe. Comparez-le à l’original.",
  "code.repeated": "Vous avez saisi deux fois le même code. Chaque lettre a son propre code.",
  notOnRoll:
    "Ce numéro associé à ces codes ne figure pas sur la liste électorale. Les codes sont sans faute de frappe : vérifiez le numéro. Si vous avez reçu une nouvelle lettre, utilisez ses codes. Sinon, contactez le bureau électoral.",
  pollsNotOpen: "Le vote n’est pas encore ouvert",
  pollsClosed:
    "Le vote est clos. Vos codes vous permettent encore de voir si un bulletin est enregistré ou compté pour vous, et d’obtenir son reçu.",
  alreadyVoted:
    "Un bulletin est déjà enregistré pour ces codes, et ce scrutin n’en permet qu’un. S’il n’est pas de vous, contactez le bureau électoral.",
  "revote.title": "Vous avez déjà voté",
  "revote.text": "Si vous déposez ce bulletin, il remplace le précédent. Seul le dernier compte.",
  "revote.start": "Voter à nouveau",
  "question.position": "Question {number} sur {count}",
  "question.error": "Choisissez une réponse ou « Vote blanc ».",
  blank: "Vote blanc",
  "blank.hint": "Participer sans choisir de réponse",
  "review.title": "Relisez votre bulletin",
  "review.introduction": "Votre bulletin est chiffré, mais pas encore envoyé.",
  "review.change": "Modifier",
  "review.cast": "Déposer mon bulletin",
  "review.replace": "Remplacer mon bulletin précédent",
  "review.final": "Une fois déposé, votre bulletin ne peut plus être modifié.",
  "review.reencrypted":
    "Vos réponses ont été chiffrées à nouveau après le test. Ce bulletin a donc une nouvelle empreinte.",
  fingerprint: "Empreinte du bulletin",
  "challenge.offer": "Facultatif : tester d’abord cet appareil",
  "challenge.explanation":
    "Un second appareil peut montrer ce que celui-ci a réellement chiffré. Notez d’abord l’empreinte ci-dessus. Un bulletin testé n’est jamais déposé : vos réponses sont ensuite chiffrées à nouveau.",
  "challenge.start": "Tester ce bulletin",
  "challenge.title": "Scannez ceci avec un second appareil",
  "challenge.instructions":
    "Cet appareil doit afficher vos réponses et l’empreinte notée. Ce code révèle ces réponses : ne le partagez pas.",
  "challenge.notCast": "Ce bulletin n’a pas été déposé.",
  "challenge.code": "Code de test",
  "challenge.codeHint":
    "Pour le saisir, choisissez « Vérifier un reçu » puis « Ouvrir un bulletin de test » sur le second appareil, ou lancez « mixvote challenge ».",
  "challenge.finish": "Chiffrer à nouveau et continuer",
  "challenge.address": "Le second appareil doit ouvrir {host}.",
  "challenge.localCopy":
    "Ce code QR n’est pas un lien. Ouvrez votre propre copie vérifiée de cette page sur le second appareil et collez-y le code.",
  qrCode: "Code QR : {name}",
  "qrCode.show": "Afficher le code QR",
  "opening.title": "Ouvrir un bulletin de test",
  "opening.invalid":
    "Ce code ne contient pas de bulletin valide pour ce scrutin. Ne votez pas sur le premier appareil et prévenez le bureau électoral.",
  "opening.result": "Le bulletin de test contient ces réponses",
  "opening.advice":
    "Si les réponses et l’empreinte concordent, déposez votre bulletin sur le premier appareil. Sinon, votez sur un autre appareil et prévenez le bureau électoral.",
  "opening.otherElection":
    "Ce code de test appartient à un autre scrutin. Ouvrez le même scrutin sur les deux appareils.",
  "sending.title": "Envoi de votre bulletin",
  "sending.text": "Gardez cette page ouverte. Elle attend un reçu signé par {count} serveurs.",
  "unconfirmed.title": "Pas encore enregistré, mais peut encore compter",
  "unconfirmed.text":
    "Aucun reçu valide n’est arrivé, mais votre bulletin a pu atteindre les serveurs. Cette page continue d’envoyer le même bulletin. Il ne comptera jamais deux fois.",
  "unconfirmed.leave":
    "Notez cette empreinte avant de partir, puis saisissez vos codes plus tard sur n’importe quel appareil. Ce bulletin est enregistré si votre bulletin actuel porte alors la même empreinte.",
  "unconfirmed.stop": "Arrêter l’envoi",
  "unconfirmed.interrupted":
    "Votre connexion fonctionne, mais le vote est interrompu du côté des serveurs. Les bulletins enregistrés sont en sécurité.",
  "unconfirmed.silent": "Aucun serveur n’a encore répondu.",
  "refused.title": "Ce bulletin n’a pas été enregistré",
  "refused.text": "Il ne comptera pas. Un bulletin enregistré auparavant reste valable.",
  "refused.stale":
    "Un autre bulletin a été enregistré entre-temps avec vos codes. Recommencez si vous voulez le remplacer.",
  "refused.other":
    "Les serveurs l’ont refusé ({code}). Si cela se reproduit, contactez le bureau électoral.",
  "refused.revoked":
    "Le bureau électoral a révoqué ces codes. Recommencez pour voir quand et pourquoi.",
  restart: "Recommencer",
  "receipt.title": "Votre bulletin est enregistré",
  "receipt.signatures": "{count} des {total} serveurs ont signé le reçu de ce bulletin précis.",
  "receipt.replaces": "Il remplace votre bulletin précédent.",
  "receipt.keep": "Conservez votre reçu",
  "receipt.purpose":
    "Il permet de vérifier après le dépouillement que votre bulletin a été compté. Il ne révèle pas votre vote.",
  trackingCode: "Code de suivi",
  "receipt.download": "Télécharger le reçu",
  "receipt.print": "Imprimer",
  "receipt.finish": "Terminer et effacer de cet appareil",
  "receipt.checking": "Vérification de ce bulletin",
  "receipt.changeable":
    "Jusqu’à la clôture, vous pouvez modifier votre vote en saisissant à nouveau vos codes.",
  "receipt.copy": "Copier le code de suivi",
  "receipt.recovery":
    "Si le téléchargement ne démarre pas, faites une capture d’écran. Vos codes vous permettent de retrouver ce reçu à tout moment.",
  "check.title": "Vérifiez votre reçu",
  "check.introduction":
    "Découvrez si votre bulletin est enregistré, remplacé ou compté. Vos codes de vote ne sont pas nécessaires.",
  "check.file": "Ou utilisez le fichier du reçu",
  "check.submit": "Vérifier",
  "check.severalReceipts":
    "Ce fichier contient plusieurs reçus. Choisissez un fichier avec un seul reçu.",
  "check.invalidFile":
    "Ce fichier n’est pas un reçu. Choisissez le fichier texte téléchargé ou saisissez le code de suivi.",
  "check.absent":
    "Ce scrutin ne contient aucun bulletin avec ce code. Vérifiez s’il provient d’un autre scrutin ou d’une répétition. S’il provient de celui-ci, vérifiez aussi le fichier du reçu et contactez le bureau électoral.",
  "check.otherVoter":
    "Comparez le numéro à celui de votre lettre : ce reçu appartient à un autre numéro. Si le numéro est exact et que vous avez obtenu ce reçu en votant, prévenez le bureau électoral.",
  "check.saved": "Votre bulletin est enregistré",
  "check.saved.text": "C’est votre bulletin actuel. Vérifiez à nouveau après le dépouillement.",
  "check.replaced": "Ce bulletin a été remplacé",
  "check.replaced.text":
    "Un bulletin ultérieur déposé avec vos codes l’a remplacé. S’il n’est pas de vous, quelqu’un connaît vos codes : contactez immédiatement le bureau électoral.",
  "check.counted": "Votre bulletin a été compté",
  "check.counted.text": "Il fait partie du résultat certifié.",
  "check.notCounted": "Enregistré, mais sans dépouillement",
  "check.notCounted.text":
    "Trop peu de bulletins ont été déposés pour en garantir le secret : aucun n’a été déchiffré.",
  "check.contradicted": "Les serveurs contredisent votre reçu",
  "check.contradicted.text":
    "Votre reçu est valide, mais ce que les serveurs signent à présent ne concorde pas. Vous n’y êtes pour rien.",
  "evidence.title": "Que faire maintenant",
  "evidence.text":
    "Téléchargez le fichier de preuve. Envoyez-le au bureau électoral et à un observateur indépendant, et gardez-en une copie. Il indique votre numéro, mais pas votre vote. Cette commande permet de l’examiner :",
  "evidence.download": "Télécharger la preuve",
  "verified.title": "Ce que cet appareil a vérifié",
  "verified.voter": "Le bulletin appartient au numéro d’électeur {number}.",
  "verified.status": "La réponse ci-dessus a été signée pour cette vérification, le {time}.",
  "verified.limit":
    "Cette vérification ne refait pas le dépouillement. Chacun peut le faire par un audit.",
  "check.another": "Vérifier un autre reçu",
  "check.removeFile": "Retirer le fichier",
  "check.withCodes": "Pas de reçu ? Obtenez-le avec vos codes",
  "check.damagedFile":
    "Ce reçu est incomplet ou a été modifié. Utilisez le fichier d’origine ou le code de suivi.",
  "check.otherElection": "Ce reçu appartient à un autre scrutin.",
  "check.empty": "Saisissez le code de suivi ou choisissez le fichier du reçu.",
  "check.cancelled": "Enregistré, mais le scrutin a été annulé",
  "check.cancelled.text":
    "Aucun bulletin n’est déchiffré ni compté. La page du dépouillement en indique le motif.",
  "phase.key_ceremony": "Création des clés",
  "phase.awaiting_opening": "En attente de l’ouverture",
  "phase.voting": "Le vote est ouvert",
  "phase.mixing": "Mélange des bulletins",
  "phase.decryption": "Déchiffrement des bulletins",
  "phase.finished": "Le dépouillement est terminé",
  "phase.suspended": "Le vote est suspendu",
  "phase.embargoed": "En attente de l’heure de publication",
  "phase.starting": "Le scrutin est en préparation",
  "phase.noResult": "Pas de résultat",
  "step.setup": "Clés",
  "step.voting": "Vote",
  "step.mixing": "Mélange",
  "step.decryption": "Décompte",
  result: "Résultat",
  "watch.updated":
    "État au {time}. Ces données viennent des serveurs ; un audit en apporte la preuve.",
  "watch.pause": "Suspendre l’actualisation",
  "watch.resume": "Reprendre l’actualisation",
  "watch.stale":
    "Trop peu de serveurs ont signé un état pour l’instant. Cette page continue de demander.",
  "watch.waiting": "En attente de {names} depuis {time}.",
  "watch.paused": "Actualisation suspendue",
  "watch.paused.text": "Les données ci-dessous peuvent être dépassées.",
  "watch.disconnected": "Pas de connexion",
  "watch.unconfirmed": "L’état n’est pas confirmé",
  "watch.others": "{names} et {count} de plus",
  "watch.outdated": "L’état n’est pas à jour",
  "watch.outdated.text":
    "Aucun état récent n’est arrivé. Le service est peut-être interrompu ; les bulletins enregistrés sont en sécurité. Cette page continue de demander.",
  "next.title": "Prochaine étape",
  "next.key_ceremony":
    "Serveurs et mélangeurs créent la clé ensemble, afin qu’aucun ne puisse déchiffrer seul. Le vote ouvre le {opening}.",
  "next.awaiting_opening": "Le vote ouvre le {opening}.",
  "next.voting": "Le vote ferme le {closing}. Les bulletins sont ensuite mélangés.",
  "next.mixing":
    "Dès qu’un mélange est vérifié ou que son délai expire, le mélangeur suivant prend le relais. Le déchiffrement suit le dernier.",
  "next.decryption":
    "Serveurs et mélangeurs déchiffrent ensemble les bulletins mélangés. Les serveurs certifient ensuite les totaux.",
  "next.detail": "Détail technique (en anglais)",
  "next.suspended":
    "Une panne proche de la clôture a suspendu le vote. Les bulletins enregistrés sont en sécurité. Le vote sera rouvert ou clos : revenez dans quelques minutes.",
  "next.embargoed":
    "Tous les mélanges sont vérifiés. Les bulletins restent chiffrés jusqu’à la fin de l’embargo sur le résultat.",
  "next.embargo": "Aucun bulletin n’est déchiffré avant le {time}.",
  "forecast.result": "Le résultat est attendu vers {time}.",
  "forecast.blocked":
    "Le dépouillement ne peut pas se terminer avec les serveurs et mélangeurs actuellement en service. Les bulletins enregistrés sont en sécurité.",
  "forecast.deadline": "L’attente de {name} prendra fin au plus tard à {time}.",
  "forecast.noDeadline":
    "Aucun délai ne s’applique à {names} : le dépouillement reprend dès que les réponses sont assez nombreuses.",
  "turnout.title": "Participation",
  "turnout.count": "{count} électeurs sur {total}",
  "turnout.chart": "Évolution de la participation : de 0 le {start} à {count} le {end}",
  "turnout.changes":
    "Codes remplacés : {reissued}. Révoqués pour un vote sur papier : {paper}. Révoqués faute de droit de vote : {ineligible}.",
  "cascade.title": "Mélange",
  "cascade.text":
    "Après la clôture, chaque mélangeur brasse à son tour tous les bulletins et prouve qu’il n’en a modifié aucun. Un seul mélangeur honnête suffit au secret du vote.",
  "cascade.since": "depuis {time}",
  "cascade.none": "Pas commencé",
  "cascade.absent": "Pas encore prêt",
  "cascade.ready": "Prêt",
  "cascade.leased": "Mélange en cours",
  "cascade.under_review": "En vérification",
  "cascade.accepted": "Vérifié",
  "cascade.excluded": "Exclu",
  "cascade.voided": "À refaire, car une étape précédente était invalide",
  "cascade.expired": "Délai expiré",
  "cascade.out_of_attempts": "Plus de tentative",
  "cascade.evidence": "Preuve (en anglais) :",
  "cascade.invalidCommitment": "Les serveurs ont rejeté la preuve de son engagement.",
  "cascade.progress": "Mélanges vérifiés : {count} sur {total} mélangeurs.",
  "cascade.invalidShuffle":
    "Les serveurs ont rejeté la preuve de son mélange, qui n’est pas utilisé.",
  "cascade.missed": "N’a pas participé",
  "cascade.replicas":
    "Comme un mélangeur a été omis, des serveurs mélangent aussi, pour que cette omission n’affaiblisse pas le secret.",
  "result.summary": "Bulletins comptés : {count}. Dont nuls : {invalid}.",
  "result.certified": "Certifié le {time}. Les pourcentages excluent les votes blancs.",
  "result.leader": "« {choice} » arrive en tête avec {margin} voix d’avance.",
  "result.tie": "Aucune réponse n’arrive en tête : il y a égalité.",
  "result.download": "Télécharger un résumé",
  "result.minimum": "Un dépouillement exige au moins {count} bulletins.",
  "result.summaryOnly":
    "Le résumé ne contient que ces totaux. Le bureau électoral publie le fichier complet du résultat, qu’un audit peut vérifier.",
  "result.proven":
    "Cet appareil a vérifié que {count} serveurs ont inscrit ces totaux au registre public.",
  "result.unproven":
    "Ces totaux sont signés, mais sont arrivés sans leur preuve issue du registre public.",
  "audit.title": "Auditer vous-même",
  "audit.text":
    "Après le dépouillement, chacun peut vérifier toutes les preuves et recalculer le résultat.",
  "audit.copy": "Copier la commande",
  "audit.program":
    "Procurez-vous le logiciel libre mixvote et l’identifiant du scrutin auprès du bureau électoral ou de l’un des opérateurs ci-dessus en qui vous avez confiance.",
  "audit.record":
    "Lancez la commande ci-dessous. Elle télécharge le registre public, qui peut occuper plusieurs gigaoctets. Un seul serveur en marche suffit.",
  "audit.success":
    "Si tout est correct, elle affiche « The election is verified » et les mêmes totaux que cette page.",
  idle: "Êtes-vous toujours là ? Pour protéger votre vote, vos codes et réponses seront effacés dans deux minutes.",
  "current.saved": "Votre bulletin actuel porte l’empreinte ci-dessous.",
  "current.savedAt": "Votre bulletin actuel a été enregistré le {time}.",
  "current.text":
    "Aucun bulletin ultérieur n’est enregistré. Si celui-ci n’est pas de vous, prévenez le bureau électoral.",
  "current.closed": "Le vote est clos. Vérifiez à nouveau après le dépouillement.",
  "noBallot.title": "Aucun bulletin n’est enregistré pour vos codes",
  "noBallot.notOpen": "Vos codes sont corrects : conservez-les et revenez plus tard.",
  "noBallot.suspended":
    "Le vote est suspendu après une panne et peut rouvrir. Conservez vos codes et réessayez dans quelques minutes.",
  "noBallot.closed":
    "Le vote est clos et personne n’a voté en votre nom. Si vous avez un reçu, contrôlez-le sous « Vérifier un reçu ».",
  "noBallot.cancelled":
    "Aucun bulletin n’est enregistré pour vos codes, et il n’est plus possible de voter. La page du dépouillement en indique le motif.",
  "stopped.title": "Envoi arrêté, mais ce bulletin peut encore compter",
  "stopped.text": "Il a peut-être déjà atteint les serveurs. Arrêter l’envoi ne le retire pas.",
  "banner.sending": "Votre bulletin n’est pas encore enregistré. Cette page continue de l’envoyer.",
  "banner.ended": "Les serveurs ont répondu au sujet de votre bulletin.",
  "banner.open": "Afficher son état",
  "banner.earlierSending": "Cet appareil envoie encore un bulletin d’une visite précédente.",
  "banner.earlierEnded": "Cet appareil n’envoie plus le bulletin d’une visite précédente.",
  "banner.earlierAdvice": "S’il est à vous, saisissez vos codes pour voir s’il a été enregistré.",
  "exit.idle": "Cette page a été effacée après 10 minutes d’inactivité.",
  "exit.reload": "Le rechargement de la page a effacé vos codes.",
  "exit.otherTab": "Cet onglet a été effacé, car le vote s’est poursuivi dans un autre onglet.",
  "exit.left": "La visite précédente est terminée et ses codes ont été effacés.",
  "exit.notCast": "Les réponses saisies ici n’ont pas été déposées.",
  "exit.cast": "Saisissez vos codes pour voir si un bulletin est enregistré pour vous.",
  "unchecked.title": "Impossible de vérifier ce bulletin",
  "unchecked.text":
    "Son reçu est valide, mais un bulletin ultérieur a pu le remplacer. Cette page continue d’essayer.",
  "finish.title": "Avez-vous conservé votre reçu ?",
  "finish.text":
    "Terminer l’efface de cet appareil, sans effet sur votre bulletin. Seul un reçu conservé peut prouver la perte d’un bulletin.",
  "finish.cancel": "Revenir au reçu",
  "copy.done": "Copié",
  "copy.failed": "Copie impossible : sélectionnez le texte",
  "interrupted.service": "Le service du scrutin est interrompu",
  "interrupted.voting": "Le vote est interrompu",
  "interrupted.voting.text":
    "Les serveurs ne peuvent pas enregistrer de bulletins pour le moment. Les bulletins enregistrés sont en sécurité. Conservez vos codes et réessayez dans quelques minutes ; la clôture peut être reportée.",
  "interrupted.count": "Le dépouillement est interrompu",
  "interrupted.count.text":
    "Les bulletins enregistrés sont en sécurité et vous n’avez rien à faire. Le dépouillement reprendra dès le retour d’assez de serveurs.",
  "health.title": "Serveurs et mélangeurs",
  "health.source": "Selon un seul serveur, {source}. Ces données ne sont pas vérifiées.",
  "health.alarm":
    "Selon {source}, {name} signale l’échec d’un contrôle ({alarm}). C’est une affirmation, pas une preuve.",
  "health.replicas": "Serveurs : {count} sur {total} ; il en faut {required}",
  "health.mixers": "Mélangeurs : {count} sur {total} ; il en faut {required}",
  "health.spare": "{count} en réserve",
  "health.missing": "Il en manque {count}",
  "health.working": "Ceux qui fonctionnent",
  "health.roles":
    "Les serveurs, ou répliques, tiennent le registre public des bulletins chiffrés. Les mélangeurs brassent les bulletins pour qu’aucun ne puisse être relié à son auteur.",
  "health.failure": "Selon {source}, hors service depuis le {time} : {names}.",
  "health.safe": "Les bulletins enregistrés sont en sécurité.",
  "health.blocked":
    "Le dépouillement ne peut pas se terminer avant le retour d’un nombre suffisant d’entre eux. Les bulletins enregistrés sont en sécurité.",
  "threshold.voting": "Enregistrer les bulletins",
  "threshold.ceremony": "Créer la clé",
  "threshold.shuffle": "Mélanger",
  "threshold.decryption": "Déchiffrer",
  "node.ready": "En service",
  "node.not_ready": "Pas prêt",
  "node.unreachable": "Sans réponse",
  "node.other_election": "Autre scrutin",
  "wait.busy":
    "Les serveurs sont très sollicités. Gardez cette page ouverte : elle continue d’essayer.",
  "wait.next": "Prochain essai dans {seconds} s.",
  "cancelled.title": "Le scrutin a été annulé",
  "cancelled.text":
    "Aucun bulletin n’est déchiffré ni compté. Les opérateurs des serveurs l’ont consigné le {time}, avec ce motif :",
  "revoked.title": "Ces codes ont été révoqués",
  "revoked.paper":
    "Le {time}, le bureau électoral a consigné que vous votez sur papier. Vous ne pouvez pas voter en ligne, et aucun bulletin n’est enregistré pour vous.",
  "revoked.ineligible":
    "Le {time}, le bureau électoral a consigné que vous n’avez pas le droit de vote. Aucun bulletin n’est enregistré pour vous.",
  "revoked.receipt":
    "Si c’est une erreur, contactez sans attendre le bureau électoral et conservez le reçu de la révocation. {count} des {total} serveurs l’ont signé.",
  "operators.title": "Qui fait fonctionner ce scrutin",
  "operators.replicas": "Serveurs",
  "operators.mixers": "Mélangeurs",
};
