package org.zinnia.tierlog.gateway.iso20022;

import static javax.xml.XMLConstants.W3C_XML_SCHEMA_NS_URI;

import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBException;
import jakarta.xml.bind.SchemaOutputResolver;
import jakarta.xml.bind.annotation.XmlElement;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import javax.xml.transform.Result;
import javax.xml.transform.dom.DOMResult;
import javax.xml.transform.dom.DOMSource;
import javax.xml.validation.Schema;
import javax.xml.validation.SchemaFactory;
import javax.xml.validation.ValidatorHandler;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/**
 * The XML schema of the children of {@code FIToFICstmrCdtTrf}, without a namespace. It is generated
 * from Prowide's model, which has every name, order, type and code, but no {@link ValueLimits}.
 */
final class Pacs008Schema {

  private static final Map<String, String> MAX_OCCURRENCES =
      Map.of("AdrLine", "7", "RgltryRptg", "10", "RltdRmtInf", "10", "AddtlRmtInf", "3");
  private static final Map<Pacs008Version, Schema> SCHEMAS = new ConcurrentHashMap<>();

  private Pacs008Schema() {}

  static ValidatorHandler createValidator(Pacs008Version version) {
    return SCHEMAS
        .computeIfAbsent(version, _ -> createSchema(version.modelType))
        .newValidatorHandler();
  }

  private static Schema createSchema(Class<?> messageType) {
    try {
      DOMResult result = new DOMResult(null, "pacs.008.xsd");
      JAXBContext.newInstance(messageType)
          .generateSchema(
              new SchemaOutputResolver() {
                @Override
                public Result createOutput(String namespace, String fileName) {
                  return result;
                }
              });
      Element schema = ((Document) result.getNode()).getDocumentElement();
      for (Element type : findDescendants(schema, "complexType")) {
        completeType(schema, type, messageType);
      }
      for (Element wildcard : findDescendants(schema, "any")) {
        wildcard.setAttributeNS(null, "namespace", "##any");
        wildcard.setAttributeNS(null, "processContents", "skip");
      }
      return SchemaFactory.newDefaultInstance().newSchema(new DOMSource(result.getNode()));
    } catch (ClassNotFoundException | IOException | JAXBException | SAXException e) {
      throw new IllegalStateException("cannot generate the schema of pacs.008", e);
    }
  }

  /** JAXB generates a string for a code, a sequence for a choice, and no global element. */
  private static void completeType(Element schema, Element type, Class<?> messageType)
      throws ClassNotFoundException {
    String typeName = type.getAttribute("name");
    boolean isChoice = typeName.endsWith("Choice");
    Map<String, String> codeTypes =
        findCodeTypes(Class.forName(messageType.getPackageName() + "." + typeName));
    for (Element child : findDescendants(type, "element")) {
      String codeType = codeTypes.get(child.getAttribute("name"));
      if (codeType != null) {
        child.setAttributeNS(null, "type", codeType);
      }
      String maxOccurs = MAX_OCCURRENCES.get(child.getAttribute("name"));
      if (maxOccurs != null) {
        child.setAttributeNS(null, "maxOccurs", maxOccurs);
      }
      if (isChoice) {
        child.removeAttribute("minOccurs");
      }
      if (typeName.equals(messageType.getSimpleName())) {
        child.removeAttribute("minOccurs");
        child.removeAttribute("maxOccurs");
        schema.appendChild(child);
      }
    }
    if (isChoice) {
      Element sequence = findDescendants(type, "sequence").getFirst();
      schema
          .getOwnerDocument()
          .renameNode(sequence, W3C_XML_SCHEMA_NS_URI, sequence.getPrefix() + ":choice");
    }
  }

  /** Returns the name of each enumerated type of {@code typeName}'s elements, by element name. */
  private static Map<String, String> findCodeTypes(Class<?> type) {
    Map<String, String> codeTypes = new HashMap<>();
    for (Field field : type.getDeclaredFields()) {
      if (field.getType().isEnum()) {
        codeTypes.put(
            field.getAnnotation(XmlElement.class).name(), field.getType().getSimpleName());
      }
    }
    return codeTypes;
  }

  private static List<Element> findDescendants(Element parent, String name) {
    NodeList nodes = parent.getElementsByTagNameNS(W3C_XML_SCHEMA_NS_URI, name);
    return IntStream.range(0, nodes.getLength()).mapToObj(i -> (Element) nodes.item(i)).toList();
  }
}
